# Envoy in front of a model on port 8001, which says in the header or trailer x-tokens-used what each call took.
# A call holds 1,000 tokens of its account before it starts, and is then charged what it took.
#
#   tallyhouse dev --rules rules
#   tallyhouse accounts set acme allowance 10000 lease 600000
#   python3 -m http.server --bind 127.0.0.1 8001
#   pip install -r requirements.txt && envoy -c accounts.yaml
#   curl -i localhost:8000 -H 'Authorization: Bearer eyJhbGciOiJIUzI1NiJ9.eyJvcmciOiJhY21lIiwic3ViIjoiYW5uIn0.VYaG4gVD5eTU2pV7GowUsti8K5NkgkN2-8v7BbJw4TM'
#
# That token says {"org": "acme", "sub": "ann"}, so its account is acme/ann.

static_resources:
  listeners:
    - address:
        socket_address: {address: 127.0.0.1, port_value: 8000}
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: llm
                # This must be less than the accounts' lease. A route's timeout will not do, since it begins only once the request is whole.
                common_http_protocol_options: {max_stream_duration: 300s}
                route_config:
                  virtual_hosts:
                    - name: llm
                      domains: ["*"]
                      routes:
                        - match: {prefix: /}
                          route: {cluster: service, timeout: 0s} # the limit above takes its place
                http_filters:
                  # The account comes from a signed token, so a visitor cannot name another's.
                  - name: envoy.filters.http.jwt_authn
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.jwt_authn.v3.JwtAuthentication
                      providers:
                        ours:
                          local_jwks: # replace this with your issuer's keys
                            inline_string: '{"keys": [{"kty": "oct", "alg": "HS256", "k": "YS1zZWNyZXQtZm9yLXRoaXMtZXhhbXBsZS1vbmx5LTA"}]}'
                          payload_in_metadata: token
                      rules: [{match: {prefix: /}, requires: {provider_name: ours}}]
                  # Requests with one id would pay once. So it is not x-request-id, which a visitor can set.
                  - name: envoy.filters.http.header_mutation
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.header_mutation.v3.HeaderMutation
                      mutations:
                        request_mutations:
                          - append: {header: {key: x-call-id, value: "%UNIQUE_ID%"}, append_action: OVERWRITE_IF_EXISTS_OR_ADD}
                  # Ends the call when its stream is over. This comes first, so that it also sees the requests that fail below.
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: llm
                      rate_limits:
                        - apply_on_stream_done: true
                          actions:
                            - generic_key: {descriptor_key: step, descriptor_value: end}
                            # Without a default, Envoy would leave the descriptor out, and admit a token that lacks the claim for nothing.
                            - &customer
                              metadata:
                                descriptor_key: level
                                metadata_key: {key: envoy.filters.http.jwt_authn, path: [{key: token}, {key: org}]}
                                default_value: (none)
                            - &member
                              metadata:
                                descriptor_key: level
                                metadata_key: {key: envoy.filters.http.jwt_authn, path: [{key: token}, {key: sub}]}
                                default_value: (none)
                            - &call
                              request_headers: {descriptor_key: call, header_name: x-call-id}
                            # Only a request that was admitted has this.
                            - metadata:
                                descriptor_key: hits_addend
                                metadata_key: {key: usage, path: [{key: tokens}]}
                        # Any other may have a hold all the same, or be about to get one, if its caller hung up before the begin was answered.
                        - apply_on_stream_done: true
                          actions:
                            - generic_key: {descriptor_key: step, descriptor_value: release}
                            - *customer
                            - *member
                            - *call
                            # An edge sets this in a refusal that can leave no hold. The release then takes no room in the store.
                            - metadata:
                                descriptor_key: held
                                metadata_key: {key: envoy.filters.http.ratelimit, path: [{key: held}]}
                                skip_if_absent: true
                      timeout: 5s
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: {cluster_name: tallyhouse-reports}
                          # Try again while an edge restarts, or if it is killed with the call. A repeat has the same id, and charges nothing more.
                          retry_policy: &retries
                            retry_on: connect-failure,refused-stream,reset
                            num_retries: 15
                            # Envoy also gives up on a try after max_interval, so make that the timeout.
                            retry_back_off: {base_interval: 0.002s, max_interval: 5s}
                            host_selection_retry_max_attempts: 5
                            retry_host_predicate:
                              - name: envoy.retry_host_predicates.previous_hosts
                                typed_config:
                                  "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                  # Holds the estimate, or refuses the request.
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: llm
                      rate_limits:
                        - actions: [{generic_key: {descriptor_key: step, descriptor_value: begin}}, *customer, *member, *call]
                          hits_addend: {number: 1000} # the most that the service lets a call take
                      timeout: 5s
                      failure_mode_deny: true
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: {cluster_name: tallyhouse}
                          retry_policy: *retries
                  # Notes what an admitted request is to pay: the estimate, until the service says otherwise. So a caller who hangs up pays.
                  # A redirect, an error and an answer to OPTIONS are free, unless they name a cost.
                  - name: envoy.filters.http.lua
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.lua.v3.Lua
                      default_source_code:
                        inline_string: |
                          local function note(stream, tokens)
                            if tokens and tokens:match("^%d+$") then
                              stream:streamInfo():dynamicMetadata():set("usage", "tokens", tokens)
                            end
                          end

                          function envoy_on_request(request)
                            note(request, "1000")
                            request:streamInfo():dynamicMetadata():set("usage", "method", request:headers():get(":method"))
                          end

                          function envoy_on_response(response)
                            local usage = response:streamInfo():dynamicMetadata():get("usage")
                            if not usage then
                              return -- it was refused
                            end
                            local unserved = tonumber(response:headers():get(":status")) >= 300 or usage.method == "OPTIONS"
                            note(response, response:headers():get("x-tokens-used") or unserved and "0")
                            for _ in response:bodyChunks() do end
                            local trailers = response:trailers()
                            note(response, trailers and trailers:get("x-tokens-used"))
                          end
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: tallyhouse
      connect_timeout: 1s # leaves a call time for another edge
      # Left to itself, Envoy fails every call beyond 1,024 at once, and every retry beyond 3.
      circuit_breakers: &breakers
        thresholds: [{max_requests: 100000, max_pending_requests: 100000, max_retries: 100000}]
      # Pass over an edge that has lost the replicas, unless all have.
      health_checks:
        - {grpc_health_check: {}, interval: 1s, no_traffic_interval: 1s, timeout: 2s, unhealthy_threshold: 2, healthy_threshold: 1}
      common_lb_config: {healthy_panic_threshold: {value: 1}}
      ignore_health_on_host_removal: true
      typed_extension_protocol_options: &protocol
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
          http_filters:
            # Tells an edge that another may have the same call, so that they cannot both charge an end after a long outage.
            - name: envoy.filters.http.header_mutation
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.http.header_mutation.v3.HeaderMutation
                mutations:
                  request_mutations:
                    - append: {header: {key: x-envoy-attempt-count, value: "%UPSTREAM_REQUEST_ATTEMPT_COUNT%"}, append_action: OVERWRITE_IF_EXISTS_OR_ADD}
            - name: envoy.filters.http.upstream_codec
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.http.upstream_codec.v3.UpstreamCodec
      load_assignment:
        cluster_name: tallyhouse
        endpoints: &edges
          - lb_endpoints: # one for each edge
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 9379}

    # The same edges with no health check, since one that has lost the replicas keeps reports for later.
    - name: tallyhouse-reports
      connect_timeout: 1s
      circuit_breakers: *breakers
      typed_extension_protocol_options: *protocol
      load_assignment: {cluster_name: tallyhouse-reports, endpoints: *edges}

    - name: service
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http_protocol_options: {enable_trailers: true}}
      load_assignment:
        cluster_name: service
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 8001}
