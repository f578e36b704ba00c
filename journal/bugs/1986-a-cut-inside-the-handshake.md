# 1986: A cut inside the handshake

## The problem

We tried [entry 1970](../1970-a-partition-ends-the-connection.md) between network namespaces, with ten kinds of cut of 39 seconds. Eight charged once: both ways and one way, a link that was down, half a command, idle and busy connections.

The other two, over RESP and HTTP, charged 14 for 7. There the cut fell after the client had our SYN-ACK and before we had its ACK. The client wrote its close, and we had no socket to look at.
Linux keeps such a handshake for 63 seconds, and TCP's retry after about 52 completed it. A fleet that dials for each request has some in that state at any cut.

## The options

| option | |
|---|---|
| At `accept`, drop a connection whose handshake was retried often | A system call for each connection. Not built. |
| **`TCP_SYNCNT` of 3 on the listener** | Chosen. The kernel forgets the handshake after 15 seconds, and resets what comes later. |

Go listens with multipath TCP where the kernel has that, and such a socket does not take this option. So clients' ports are now plain TCP.

## What is left

While a flood of SYNs makes the kernel answer with cookies, it keeps no handshake, and takes a cookie for up to two minutes.
