# Envoy in front of a service on port 8001, with Tallyhouse as its rate
# limit service.
#
#   tallyhouse dev --rules rules
#   python3 -m http.server --bind 127.0.0.1 8001
#   pip install -r requirements.txt && envoy -c envoy.yaml
#   curl -i -H 'x-api-key: ann' localhost:8000

static_resources:
  listeners:
    - address:
        socket_address: {address: 127.0.0.1, port_value: 8000}
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: shop
                route_config:
                  virtual_hosts:
                    - name: shop
                      domains: ["*"]
                      routes:
                        - match: {prefix: /}
                          route: {cluster: service}
                http_filters:
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: shop
                      rate_limits:
                        - actions:
                            - request_headers: {header_name: x-api-key, descriptor_key: api_key}
                        - actions:
                            - request_headers: {header_name: x-account, descriptor_key: account}
                        # Ask whether the team has tokens left, and report what the response used.
                        - actions:
                            - request_headers: {header_name: x-team, descriptor_key: tokens}
                          hits_addend: {number: 0}
                        - actions:
                            - request_headers: {header_name: x-team, descriptor_key: tokens}
                          hits_addend: {format: "%RESP(x-tokens-used)%"}
                          apply_on_stream_done: true
                      enable_x_ratelimit_headers: DRAFT_VERSION_03
                      # Left to itself, Envoy admits whatever is not answered in
                      # 20 ms. That suits a rate limit, but gives a budget away.
                      timeout: 5s
                      failure_mode_deny: true
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: {cluster_name: tallyhouse}
                          # Try another edge if this one never took the call, as while it
                          # restarts. A repeat for any other cause could charge twice.
                          retry_policy:
                            retry_on: connect-failure,refused-stream
                            num_retries: 5
                            # Envoy also gives up on a try after max_interval, so make that the timeout.
                            retry_back_off: {base_interval: 0.002s, max_interval: 5s}
                            host_selection_retry_max_attempts: 5
                            retry_host_predicate:
                              - name: envoy.retry_host_predicates.previous_hosts
                                typed_config:
                                  "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: tallyhouse
      connect_timeout: 1s # leaves a call time for another edge
      # Left to itself, Envoy fails every call beyond 1,024 at once, and every retry beyond 3.
      circuit_breakers:
        thresholds: [{max_requests: 100000, max_pending_requests: 100000, max_retries: 100000}]
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
      load_assignment:
        cluster_name: tallyhouse
        endpoints:
          - lb_endpoints: # one for each edge
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 9379}

    - name: service
      load_assignment:
        cluster_name: service
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 8001}
