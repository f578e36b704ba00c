openapi: 3.0.3
info:
  title: Tallyhouse
  version: "1"
  description: >-
    Counters, budgets and rate limits on a replicated store. Every command is
    linearizable. A refusal is a normal reply with granted false, and charges
    nothing. A missing counter counts as 0. Bodies are at most 128 KiB.

security:
  - basic: []
  - bearer: []
  - {} # a process without --users

paths:
  /v1/add:
    post:
      operationId: add
      summary: Add to a counter
      description: Adding more than 0 needs the admin role.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Add"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/debit:
    post:
      operationId: debit
      summary: Subtract n if the balance is at least n
      description: With n = 0 it only looks.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Debit"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Balance"}
        default: {$ref: "#/components/responses/Error"}

  /v1/take:
    post:
      operationId: take
      summary: Take n tokens from a bucket
      description: A new bucket is full, and gains limit tokens each period. With n = 0 it only looks.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Take"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rate"}
        default: {$ref: "#/components/responses/Error"}

  /v1/window:
    post:
      operationId: window
      summary: Count n against a fixed window
      description: Windows are aligned to the Unix epoch. With n = 0 it only looks.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Window"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rate"}
        default: {$ref: "#/components/responses/Error"}

  /v1/slide:
    post:
      operationId: slide
      summary: Count n against a sliding window
      description: A grant counts for a period, and for at most a sixteenth more. With n = 0 it only looks.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Window"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rate"}
        default: {$ref: "#/components/responses/Error"}

  /v1/reserve:
    post:
      operationId: reserve
      summary: Debit n under the name of a hold
      description: Unless it is settled within ttl_ms, n comes back. Repeating an open hold charges nothing more, and is granted for no more than it holds. The name of a hold that was just settled gets 400.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reserve"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Balance"}
        default: {$ref: "#/components/responses/Error"}

  /v1/settle:
    post:
      operationId: settle
      summary: Close a hold at its actual cost
      description: An actual of 0 releases the hold. More than was reserved may take the balance below 0.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settle"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settlement"}
        default: {$ref: "#/components/responses/Error"}

  /v1/all:
    post:
      operationId: all
      summary: Charge every check, or none
      description: Each inner reply says whether that check had room. If it has reserves and all repeat open holds, it is granted and charges nothing.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/All"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AllReply"}
        default: {$ref: "#/components/responses/Error"}

  /v1/hold:
    post:
      operationId: hold
      summary: Hold every check, or none
      description: Opens, repeats, raises or extends the hold of that name. It is safe to repeat, and takes no Idempotency-Key.
      parameters:
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Hold"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AllReply"}
        default: {$ref: "#/components/responses/Error"}

  /v1/close:
    post:
      operationId: close
      summary: Settle a hold at the real amounts
      description: Charges them even if the hold has lapsed. It is safe to repeat for keep_ms, and takes no Idempotency-Key.
      parameters:
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Close"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CloseReply"}
        default: {$ref: "#/components/responses/Error"}

  /v1/spend:
    post:
      operationId: spend
      summary: Draw n from allowances and credits, in order
      description: With n = 0 it only looks.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Spend"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Spent"}
        default: {$ref: "#/components/responses/Error"}

  /v1/charge:
    post:
      operationId: charge
      summary: Charge an account, if every limit and its money allow
      description: With an id it is safe to repeat, for the customer's keep. No request on accounts takes an Idempotency-Key.
      parameters:
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Charge"}
      responses:
        "200": {$ref: "#/components/responses/Admission"}
        default: {$ref: "#/components/responses/Error"}

  /v1/begin:
    post:
      operationId: begin
      summary: Open a call that holds an estimate, or raise it
      description: It is safe to repeat.
      parameters:
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Begin"}
      responses:
        "200": {$ref: "#/components/responses/Admission"}
        default: {$ref: "#/components/responses/Error"}

  /v1/end:
    post:
      operationId: end
      summary: End a call at its real amounts
      description: They are charged past any limit. It is safe to repeat, for the customer's keep.
      parameters:
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/End"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Ending"}
        default: {$ref: "#/components/responses/Error"}

  /v1/grant:
    post:
      operationId: grant
      summary: Give a customer money
      description: Needs the admin role. It is safe to repeat for 35 days.
      parameters:
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Grant"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}

  /v1/refund:
    post:
      operationId: refund
      summary: Give back what a customer's balance has paid
      description: Needs the admin role. It is safe to repeat for 35 days.
      parameters:
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Refund"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Payment"}
        default: {$ref: "#/components/responses/Error"}

  /v1/account:
    post:
      operationId: setAccount
      summary: Make an account, or change the options named
      description: Needs the admin role.
      parameters:
        - {name: path, in: query, required: true, schema: {$ref: "#/components/schemas/Path"}}
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Change"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Done"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getAccount
      summary: Show an account
      parameters:
        - {name: path, in: query, required: true, schema: {$ref: "#/components/schemas/Path"}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The account, unless its customer is unknown.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FoundAccount"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteAccount
      summary: Remove one level's options and usage
      description: Needs the admin role.
      parameters:
        - {name: path, in: query, required: true, schema: {$ref: "#/components/schemas/Path"}}
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Deletion"}
        default: {$ref: "#/components/responses/Error"}

  /v1/accounts:
    get:
      operationId: listAccounts
      summary: List the accounts that the user may see
      description: Go on with each page's cursor until that is "0". A page may be empty, and no path comes twice.
      parameters:
        - {name: prefix, in: query, description: It matches a path and a slash., schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: customers, in: query, description: Only customers., schema: {type: boolean}}
        - {name: spent, in: query, description: Only customers who have spent this percentage of their allowance., schema: {type: integer, minimum: 0, maximum: 100}}
        - {name: below, in: query, description: "Only customers who have less available, ignoring holds.", schema: {$ref: "#/components/schemas/Metered"}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Paths"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tier:
    post:
      operationId: setTier
      summary: Make a tier, or change the options named
      description: Needs an admin of every key.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, minLength: 1, maxLength: 64}}
        - $ref: "#/components/parameters/Within"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Change"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Done"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getTier
      summary: Show a tier
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, minLength: 1, maxLength: 64}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The tier, if there is one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FoundTier"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tiers:
    get:
      operationId: listTiers
      summary: List the tiers
      parameters:
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: Their names, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TierNames"}
        default: {$ref: "#/components/responses/Error"}

  /v1/plan:
    post:
      operationId: setPlan
      summary: Make or replace a plan
      description: Needs an admin of every key.
      parameters:
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Plan"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Done"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getPlan
      summary: Show a plan
      description: Its defaults are filled in.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The plan, if there is one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FoundPlan"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePlan
      summary: Delete a plan
      description: Needs an admin of every key.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Deletion"}
        default: {$ref: "#/components/responses/Error"}

  /v1/books:
    get:
      operationId: books
      summary: List what keys under plans have used
      description: Go on with each page's cursor until that is "0". A page may be empty, and no row comes twice.
      parameters:
        - {name: key, in: query, description: "One key in place of a prefix. That is a quick read, with one page.", schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: at_ms, in: query, description: "A Unix time, which chooses each key's period. The default is all that are kept.", schema: {$ref: "#/components/schemas/Amount"}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: count, in: query, description: About how many keys a page has., schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Books"}
        default: {$ref: "#/components/responses/Error"}

  /v1/top:
    get:
      operationId: top
      summary: List the keys that have used the most
      description: It reads through the whole store.
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: at_ms, in: query, description: "A Unix time, which chooses each key's period. The default is now.", schema: {$ref: "#/components/schemas/Amount"}}
        - {name: "n", in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 10}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: The rows, the most first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Books"}
        default: {$ref: "#/components/responses/Error"}

  /v1/events:
    get:
      operationId: events
      summary: Read the feed of thresholds, refusals and lapsed holds
      description: Go on with each page's cursor, at once if there is more, and otherwise after about a second.
      parameters:
        - {name: cursor, in: query, description: "0 for the oldest event, now for the next, or that of the last page.", schema: {type: string, default: "0"}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: only, in: query, schema: {type: string, enum: [budgets, limits]}}
        - {name: count, in: query, description: "The most events, up to 1,000.", schema: {type: integer, minimum: 1, default: 100}}
        - $ref: "#/components/parameters/Deadline"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Events"}
        default: {$ref: "#/components/responses/Error"}

  /v1/set:
    post:
      operationId: set
      summary: Set a counter
      description: Needs the admin role. Open holds stay open.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Set"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Done"}
        default: {$ref: "#/components/responses/Error"}

  /v1/delete:
    post:
      operationId: delete
      summary: Delete a key and its holds
      description: Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IdempotencyTTL"
        - $ref: "#/components/parameters/Deadline"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Delete"}
      responses:
        "200":
          description: The command ran, and is durable on a majority.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Deletion"}
        default: {$ref: "#/components/responses/Error"}

  /v1/get:
    get:
      operationId: get
      summary: Read a counter
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
      responses:
        "200":
          description: The counter.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Counter"}
        default: {$ref: "#/components/responses/Error"}

  /v1/inspect:
    get:
      operationId: inspect
      summary: Describe a key of any kind, and charge nothing
      description: A bucket or a window does not store its limit. Give limit and period_ms to learn what remains of it.
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1}}
        - {name: period_ms, in: query, schema: {$ref: "#/components/schemas/Milliseconds"}}
        - {name: burst, in: query, schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "200":
          description: The fields that apply to the key's kind.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Inspection"}
        default: {$ref: "#/components/responses/Error"}

  /v1/gate:
    get:
      operationId: gate
      summary: Forward-auth for a proxy
      description: >-
        Charges one limit or an account, and answers with a status. Any method works. It
        ignores Idempotency-Key, which here would be the end user's to choose.
      security:
        - proxy: []
        - basic: []
        - bearer: []
        - {}
      parameters:
        - {name: op, in: query, schema: {type: string, enum: [take, window, slide, debit, charge], default: take}}
        - {name: key, in: query, description: "The key, or its start if header is given.", schema: {type: string}}
        - {name: path, in: query, description: "For charge: the account's path, or its start if header is given.", schema: {type: string}}
        - {name: cost, in: query, description: For charge., schema: {$ref: "#/components/schemas/Metered"}}
        - {name: tokens, in: query, description: For charge., schema: {$ref: "#/components/schemas/Metered"}}
        - {name: units, in: query, description: For charge., schema: {$ref: "#/components/schemas/Metered"}}
        - {name: header, in: query, description: The request header whose value completes the key., schema: {type: string}}
        - {name: hash, in: query, description: "Puts #h and the value's SHA-256 in the key, in place of the value. It is the default for a rate limit whose header's name suggests a secret.", schema: {type: boolean}}
        - {name: "n", in: query, description: The cost. The default is 1., schema: {$ref: "#/components/schemas/Amount"}}
        - {name: limit, in: query, description: "For take, window and slide.", schema: {$ref: "#/components/schemas/Amount"}}
        - {name: period_ms, in: query, description: "For take, window and slide.", schema: {$ref: "#/components/schemas/Milliseconds"}}
        - {name: burst, in: query, description: For take., schema: {type: integer, format: int64, minimum: 1}}
        - {name: keep_alive, in: query, description: "Keeps the connection of a proxy that sends X-Forwarded-Method, though that may then repeat a request.", schema: {type: boolean, default: false}}
        - {name: refuse_with, in: query, description: nginx needs 403., schema: {type: integer, enum: [429, 403], default: 429}}
      responses:
        "200": {$ref: "#/components/responses/Gate"}
        "429": {$ref: "#/components/responses/Gate"}
        "403":
          description: Refused under refuse_with=403, or the key is not the user's, or a browser sent the request and no proxy passed it on.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Verdict"
                  - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}

  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This file
      security: []
      responses:
        "200":
          description: The description of the API.

components:
  securitySchemes:
    basic: {type: http, scheme: basic}
    bearer: {type: http, scheme: bearer, bearerFormat: "name:secret"}
    proxy:
      type: apiKey
      in: header
      name: Tallyhouse-Authorization
      description: Holds what Authorization would, and leaves that to the end user.

  parameters:
    Within:
      name: within
      in: query
      description: >-
        Two times in Unix milliseconds, with a comma between them. This try runs only if its customer's time
        is at least the first and less than the second, and otherwise gets 412. Needs format 11.
      schema: {type: string, pattern: "^[0-9]+,[0-9]+$"}
    Deadline:
      name: Tallyhouse-Deadline-Ms
      in: header
      description: How long the caller waits. A request that cannot be answered in that time gets 503, and charges nothing.
      schema: {type: integer, minimum: 1, maximum: 60000}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Runs the command once. A repeat by the same user, through any replica or
        edge, gets the first reply. The same key with another command is an error.
      schema: {type: string, minLength: 1, maxLength: 255}
    IdempotencyTTL:
      name: Idempotency-TTL-Ms
      in: header
      description: How long the key is remembered. The default is seven days for a top-up, a set or a delete, and otherwise one hour. The most is the replicas' --max-id-life.
      schema: {$ref: "#/components/schemas/Milliseconds"}

  responses:
    Gate:
      description: The verdict. A debit has none of these headers.
      headers: &rateLimitHeaders
        RateLimit:
          description: What remains (a and r), and the seconds until more does (w and t). A sliding window that still has room gives the seconds until all does. An account gives none if waiting does not help.
          schema: {type: string, pattern: '^"default";r=\d+(;t=\d+)?;a=\d+(;w=\d+)?$'}
        RateLimit-Policy:
          description: The limit, and its period if that is whole seconds.
          schema: {type: string, pattern: '^"default";q=\d+(;w=\d+)?$'}
        Retry-After:
          description: Seconds, on a refusal that waiting will cure.
          schema: {type: integer, minimum: 1}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Verdict"}
    Admission:
      description: The verdict. After a grant the headers describe the limit on requests that has the least left, and after a refusal its wait.
      headers: *rateLimitHeaders
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Admission"}
    Error:
      description: |
        | status | error | did it run? |
        |---|---|---|
        | 400 | ERR | no: bad input |
        | 401 | NOAUTH | no |
        | 403 | NOPERM | no |
        | 409 | WRONGTYPE | no: the key holds another kind of value |
        | 412 | ERR | no: it came outside the window that it named |
        | 503 | TRYAGAIN, LOADING, CLUSTERDOWN | no: send it again |
        | 504 | UNKNOWN | maybe, at most once: repeat it only under the same Idempotency-Key |
        | 507 | OOM | no: there is no room for a new key |
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}

  schemas:
    Name: {type: string, minLength: 1, maxLength: 512, description: At most 512 bytes.}
    Amount: {type: integer, format: int64, minimum: 0}
    Milliseconds: {type: integer, format: int64, minimum: 1}

    Add:
      type: object
      additionalProperties: false
      required: [key, "n"]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        "n": {type: integer, format: int64}
    Debit:
      type: object
      additionalProperties: false
      required: [key, "n"]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
    Take:
      type: object
      additionalProperties: false
      required: [key, "n", limit, period_ms]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        limit: {type: integer, format: int64, minimum: 1}
        period_ms: {$ref: "#/components/schemas/Milliseconds"}
        burst: {type: integer, format: int64, minimum: 1, description: The most tokens stored. The default is limit.}
    Window:
      type: object
      additionalProperties: false
      required: [key, "n", limit, period_ms]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        limit: {$ref: "#/components/schemas/Amount"}
        period_ms: {$ref: "#/components/schemas/Milliseconds"}
    Reserve:
      type: object
      additionalProperties: false
      required: [key, hold, "n", ttl_ms]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        hold: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        ttl_ms: {$ref: "#/components/schemas/Milliseconds"}
    Settle:
      type: object
      additionalProperties: false
      required: [key, hold, actual]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        hold: {$ref: "#/components/schemas/Name"}
        actual: {$ref: "#/components/schemas/Amount"}
    Set:
      type: object
      additionalProperties: false
      required: [key, value]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        value: {type: integer, format: int64}
    Delete:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Name"}

    All:
      type: object
      additionalProperties: false
      required: [checks]
      properties:
        checks:
          type: array
          minItems: 1
          maxItems: 64
          items:
            oneOf:
              - $ref: "#/components/schemas/DebitCheck"
              - $ref: "#/components/schemas/SpendCheck"
              - $ref: "#/components/schemas/TakeCheck"
              - $ref: "#/components/schemas/WindowCheck"
              - $ref: "#/components/schemas/ReserveCheck"
    Hold:
      type: object
      additionalProperties: false
      required: [name, ttl_ms, checks]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        ttl_ms: {$ref: "#/components/schemas/Milliseconds"}
        checks: {$ref: "#/components/schemas/HeldChecks"}
    Close:
      type: object
      additionalProperties: false
      required: [name, checks]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        keep_ms: {type: integer, format: int64, minimum: 30000, description: How long a repeat gets the first reply. The default is 30000.}
        checks: {$ref: "#/components/schemas/HeldChecks"}
    HeldChecks:
      type: array
      description: Each has a different key.
      minItems: 1
      maxItems: 64
      items:
        oneOf:
          - $ref: "#/components/schemas/DebitCheck"
          - $ref: "#/components/schemas/SpendCheck"
          - $ref: "#/components/schemas/TakeCheck"
          - $ref: "#/components/schemas/WindowCheck"
    Spend:
      type: object
      additionalProperties: false
      required: [key, "n"]
      properties:
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        plan: {$ref: "#/components/schemas/PlanName"}
        then: {$ref: "#/components/schemas/LaterSources"}
        up_to: {type: boolean, description: "Take as much as there is, up to n."}
    SpendCheck:
      type: object
      additionalProperties: false
      required: [op, key, "n"]
      properties:
        op: {type: string, enum: [spend]}
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        plan: {$ref: "#/components/schemas/PlanName"}
        then: {$ref: "#/components/schemas/LaterSources"}
        up_to: {type: boolean, description: "Take as much as there is, up to n."}
    PlanName: {type: string, minLength: 1, description: "In pro@tokyo, the plan pro follows the calendar of the plan tokyo."}
    LaterSources:
      type: array
      description: The keys to draw on next, in order.
      maxItems: 7
      items:
        type: object
        additionalProperties: false
        required: [key]
        properties:
          key: {$ref: "#/components/schemas/Name"}
          plan: {$ref: "#/components/schemas/PlanName"}
    Spent:
      type: object
      additionalProperties: false
      required: [granted, available, amount, renews_after_ms, shares]
      properties:
        granted: {type: boolean}
        available: {$ref: "#/components/schemas/Amount"}
        amount: {$ref: "#/components/schemas/Amount"}
        renews_after_ms: {type: integer, format: int64, minimum: -1, description: -1 without a plan.}
        shares: {type: array, description: Each key's part of the amount., items: {$ref: "#/components/schemas/Amount"}}
    Plan:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string, minLength: 1, maxLength: 64}
        allowance: {$ref: "#/components/schemas/Amount"}
        every: {type: string, enum: [day, week, month, fixed], description: "The default is month, or with period_ms fixed."}
        period_ms: {$ref: "#/components/schemas/Milliseconds"}
        from: {type: integer, minimum: 1, maximum: 31, description: "The day of the month, or of the week from Monday."}
        zone: {type: string, example: Europe/Stockholm}
        overdraft: {$ref: "#/components/schemas/Amount"}
        prefix: {type: string, description: What a key must start with to be spent under this plan.}
        alerts: {type: array, maxItems: 8, description: Percentages of the allowance., items: {type: integer, minimum: 1, maximum: 100}}
    FoundPlan:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found: {type: boolean}
        plan: {$ref: "#/components/schemas/Plan"}
    Events:
      type: object
      required: [cursor, dropped, more, events]
      properties:
        cursor: {type: string}
        dropped: {type: boolean, description: Events after the cursor that was given may be missing.}
        more: {type: boolean}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Event:
      type: object
      required: [id, time_ms, kind, key]
      properties:
        id: {type: string}
        time_ms: {type: integer, format: int64}
        kind: {type: string, enum: [threshold, exhausted, refused, limited, lapsed]}
        key: {type: string}
        key_base64: {type: string, description: In place of a key that is not UTF-8.}
        database: {type: integer, description: Left out for the first.}
        amount: {type: integer, format: int64, description: "What was asked for, or what a lapsed hold gave back."}
        left: {type: integer, format: int64}
        percent: {type: integer}
        limit: {type: integer, format: int64}
        period_ms: {type: integer, format: int64}
        hold: {type: string, description: Only for an admin of the key.}
        hold_base64: {type: string}
    Books:
      type: object
      additionalProperties: false
      required: [rows]
      properties:
        cursor: {type: string}
        rows: {$ref: "#/components/schemas/Rows"}
    Rows:
      type: array
      items:
        type: object
        additionalProperties: false
        required: [key, start_ms, end_ms, closed, used, allowance, balance, others]
        properties:
          key: {type: string}
          key_base64: {type: string, description: For a key that is not UTF-8.}
          start_ms: {type: integer, format: int64}
          end_ms: {type: integer, format: int64}
          closed: {type: boolean, description: Whether the figures are final.}
          used: {type: integer, format: int64, description: The sum of the next three.}
          allowance: {$ref: "#/components/schemas/Amount"}
          balance: {$ref: "#/components/schemas/Amount"}
          others: {type: integer, format: int64, description: What the keys without a plan paid.}
    DebitCheck:
      type: object
      additionalProperties: false
      required: [op, key, "n"]
      properties:
        op: {type: string, enum: [debit]}
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
    TakeCheck:
      type: object
      additionalProperties: false
      required: [op, key, "n", limit, period_ms]
      properties:
        op: {type: string, enum: [take]}
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        limit: {type: integer, format: int64, minimum: 1}
        period_ms: {$ref: "#/components/schemas/Milliseconds"}
        burst: {type: integer, format: int64, minimum: 1, description: The most tokens stored. The default is limit.}
    WindowCheck:
      type: object
      additionalProperties: false
      required: [op, key, "n", limit, period_ms]
      properties:
        op: {type: string, enum: [window, slide]}
        key: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        limit: {$ref: "#/components/schemas/Amount"}
        period_ms: {$ref: "#/components/schemas/Milliseconds"}
    ReserveCheck:
      type: object
      additionalProperties: false
      required: [op, key, hold, "n", ttl_ms]
      properties:
        op: {type: string, enum: [reserve]}
        key: {$ref: "#/components/schemas/Name"}
        hold: {$ref: "#/components/schemas/Name"}
        "n": {$ref: "#/components/schemas/Amount"}
        ttl_ms: {$ref: "#/components/schemas/Milliseconds"}

    Path: {type: string, minLength: 1, example: acme/lab/key1, description: "One to four levels of 1 to 64 bytes. The first is the customer, which pays."}
    ID: {type: string, minLength: 1, maxLength: 128}
    Metered: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000}
    Change:
      type: object
      description: Options by name, each a number or a string. null removes one, and suspended also takes true and false.
      example: {tier: pro, tokens/minute: 500000, suspended: false}
      additionalProperties: {nullable: true}
    Options: {type: object, additionalProperties: {type: string}}
    Figures: {type: object, description: "They are exact, and can have more digits than a JavaScript number keeps.", additionalProperties: {type: integer, format: int64}}
    Charge:
      type: object
      additionalProperties: false
      required: [path]
      properties:
        path: {$ref: "#/components/schemas/Path"}
        id: {$ref: "#/components/schemas/ID"}
        cost: {$ref: "#/components/schemas/Metered"}
        tokens: {$ref: "#/components/schemas/Metered"}
        units: {$ref: "#/components/schemas/Metered"}
    Begin:
      type: object
      additionalProperties: false
      required: [path, id]
      properties:
        path: {$ref: "#/components/schemas/Path"}
        id: {$ref: "#/components/schemas/ID"}
        cost: {$ref: "#/components/schemas/Metered"}
        tokens: {$ref: "#/components/schemas/Metered"}
        units: {$ref: "#/components/schemas/Metered"}
    End:
      type: object
      additionalProperties: false
      required: [path, id]
      properties:
        path: {$ref: "#/components/schemas/Path"}
        id: {$ref: "#/components/schemas/ID"}
        cost: {$ref: "#/components/schemas/Metered"}
        tokens: {$ref: "#/components/schemas/Metered"}
        units: {$ref: "#/components/schemas/Metered"}
        if_open: {type: boolean, description: Do nothing unless the call is open.}
    Grant:
      type: object
      additionalProperties: false
      required: [customer, id, "n"]
      properties:
        customer: {$ref: "#/components/schemas/Path"}
        id: {$ref: "#/components/schemas/ID"}
        "n": {type: integer, format: int64}
        expires_ms: {type: integer, format: int64, description: "A Unix time, which makes it a promotion."}
    Refund:
      type: object
      additionalProperties: false
      required: [customer, id, "n"]
      properties:
        customer: {$ref: "#/components/schemas/Path"}
        id: {$ref: "#/components/schemas/ID"}
        "n": {$ref: "#/components/schemas/Metered"}
    Admission:
      type: object
      additionalProperties: false
      required: [granted, limit, level, retry_after_ms, available]
      properties:
        granted: {type: boolean}
        limit: {type: string, description: "What refused: a limit, money, suspended or unknown."}
        level: {type: integer, description: "Where, from 1 for the customer."}
        retry_after_ms: {type: integer, format: int64, minimum: -1, description: -1 if waiting does not help.}
        available: {$ref: "#/components/schemas/Amount"}
        requests: {$ref: "#/components/schemas/Headroom"}
    Headroom:
      type: object
      description: The limit on requests that has the least left, if there is any.
      additionalProperties: false
      required: [size, remaining, reset_after_ms]
      properties:
        size: {$ref: "#/components/schemas/Amount"}
        remaining: {$ref: "#/components/schemas/Amount"}
        reset_after_ms: {$ref: "#/components/schemas/Amount"}
    Ending:
      type: object
      additionalProperties: false
      required: [charged, found]
      properties:
        charged: {type: boolean, description: "False for a repeat, and under if_open for a call that is not open."}
        found: {type: boolean, description: Whether the call was open.}
    Payment:
      type: object
      additionalProperties: false
      required: [applied]
      properties:
        applied: {type: boolean, description: False for a repeat.}
    FoundTier:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found: {type: boolean}
        options: {$ref: "#/components/schemas/Options"}
    TierNames:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names: {type: array, items: {type: string}}
        names_base64: {type: array, description: Those that are not UTF-8., items: {type: string}}
    Paths:
      type: object
      additionalProperties: false
      required: [cursor, paths]
      properties:
        cursor: {type: string}
        paths: {type: array, items: {type: string}}
        paths_base64: {type: array, description: Those that are not UTF-8., items: {type: string}}
    FoundAccount:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found: {type: boolean}
        account: {$ref: "#/components/schemas/Account"}
    Account:
      type: object
      description: Only a customer has the fields from start on. Times are Unix milliseconds.
      additionalProperties: false
      required: [options, tier, calls, used, left]
      properties:
        options: {$ref: "#/components/schemas/Options"}
        tier: {type: string}
        calls: {type: integer, format: int64}
        used: {$ref: "#/components/schemas/Figures"}
        left: {$ref: "#/components/schemas/Figures"}
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
        available: {type: integer, format: int64}
        held: {type: integer, format: int64}
        balance: {type: integer, format: int64}
        allowance_left: {type: integer, format: int64}
        promotions: {type: array, items: {$ref: "#/components/schemas/Promotion"}}
        totals: {$ref: "#/components/schemas/Figures"}
        statements: {type: array, items: {$ref: "#/components/schemas/Statement"}}
        refusals: {type: array, items: {$ref: "#/components/schemas/Refusal"}}
    Promotion:
      type: object
      additionalProperties: false
      required: [left, expires_ms]
      properties:
        left: {type: integer, format: int64}
        expires_ms: {type: integer, format: int64}
    Statement:
      type: object
      additionalProperties: false
      required: [number, start, end, tier, totals]
      properties:
        number: {type: integer, format: int64}
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
        tier: {type: string}
        totals: {$ref: "#/components/schemas/Figures"}
    Refusal:
      type: object
      additionalProperties: false
      required: [limit, level, first_ms, last_ms, count]
      properties:
        limit: {type: string}
        level: {type: integer, format: int64}
        first_ms: {type: integer, format: int64}
        last_ms: {type: integer, format: int64}
        count: {type: integer, format: int64}

    Done:
      type: object
      additionalProperties: false
    Verdict:
      type: object
      additionalProperties: false
      required: [granted]
      properties:
        granted: {type: boolean}
    Balance:
      type: object
      additionalProperties: false
      required: [granted, balance]
      properties:
        granted: {type: boolean}
        balance: {type: integer, format: int64}
    Rate:
      type: object
      additionalProperties: false
      required: [granted, remaining, retry_after_ms, reset_after_ms]
      properties:
        granted: {type: boolean}
        remaining: {$ref: "#/components/schemas/Amount"}
        retry_after_ms: {type: integer, format: int64, minimum: -1, description: "0 if granted, -1 if n can never fit."}
        reset_after_ms: {$ref: "#/components/schemas/Amount"}
    Settlement:
      type: object
      additionalProperties: false
      required: [found, balance]
      properties:
        found: {type: boolean}
        balance: {type: integer, format: int64}
    Deletion:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found: {type: boolean}
    Inspection:
      type: object
      required: [kind, ttl_ms]
      additionalProperties: false
      properties:
        kind: {type: string, enum: [none, books, counter, bucket, window, sliding, string, hash, list, zset]}
        ttl_ms: {type: integer, format: int64, description: "The time left; -1 if the key never ends, and -2 if it is missing."}
        balance: {type: integer, description: A counter's. It may pass 64 bits.}
        held: {type: integer, description: What a counter's open holds have taken from its balance.}
        holds:
          type: array
          maxItems: 10
          description: The holds that end first. Those that end at the same moment are one item.
          items:
            type: object
            required: [amount, ttl_ms, count]
            properties:
              amount: {type: integer}
              ttl_ms: {type: integer, format: int64}
              count: {type: integer, format: int64}
        more_holds: {type: boolean}
        periods: {$ref: "#/components/schemas/Rows"}
        held_of_plan: {type: integer, description: What open holds have of the key's allowance and overdraft.}
        used: {type: integer, format: int64, description: What a window has counted.}
        remaining: {type: integer, format: int64, description: "The room in a bucket, a window or a missing key, if a limit was given."}
        bytes: {type: integer, format: int64, description: "The stored size of a string, hash, list or sorted set."}
    Counter:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found: {type: boolean}
        value: {type: integer, description: "Exact, even past 64 bits."}
        string: {type: string, description: "In place of value, for a key that holds text."}
        base64: {type: string, description: "In place of value, for a string that is not UTF-8."}
    AllReply:
      type: object
      additionalProperties: false
      required: [granted, replies]
      properties:
        granted: {type: boolean}
        replies:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/Balance"
              - $ref: "#/components/schemas/Spent"
              - $ref: "#/components/schemas/Rate"
    CloseReply:
      type: object
      additionalProperties: false
      required: [found, replies]
      properties:
        found: {type: boolean, description: Whether the hold was open. The amounts are charged either way.}
        replies:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/Balance"
              - $ref: "#/components/schemas/Spent"
              - $ref: "#/components/schemas/Rate"
    Error:
      type: object
      additionalProperties: false
      required: [error, message]
      properties:
        error: {type: string, enum: [ERR, NOAUTH, NOPERM, WRONGTYPE, TRYAGAIN, LOADING, CLUSTERDOWN, UNKNOWN, OOM]}
        message: {type: string}
        time_ms: {type: integer, format: int64, description: "With status 412, the customer's time."}
