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
                        # Ask whether the team has tokens left.
                        - actions:
                            - request_headers: {header_name: x-team, descriptor_key: tokens}
                          hits_addend: {number: 0}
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
                          retry_policy: &retries
                            retry_on: connect-failure,refused-stream
                            num_retries: 5
                            # Envoy also gives up on a try after max_interval, so make that the timeout.
                            retry_back_off: {base_interval: 0.002s, max_interval: 5s}
                            host_selection_retry_max_attempts: 5
                            retry_host_predicate:
                              - name: envoy.retry_host_predicates.previous_hosts
                                typed_config:
                                  "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                  # Notes the cost of a request that has been admitted.
                  - name: envoy.filters.http.header_to_metadata
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.header_to_metadata.v3.Config
                      # A caller who hangs up before the response pays this, since Envoy never learns the real cost.
                      request_rules:
                        - header: x-team
                          on_header_present: {metadata_namespace: usage, key: cost, value: "1000"}
                      response_rules:
                        - header: x-tokens-used
                          on_header_present: {metadata_namespace: usage, key: cost}
                          on_header_missing: {metadata_namespace: usage, key: cost, value: "0"}
                  # Reports that cost.
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: shop
                      rate_limits:
                        - apply_on_stream_done: true
                          actions:
                            - request_headers: {header_name: x-team, descriptor_key: tokens}
                            # As an entry, since Envoy's own hits_addend drops a cost above a billion.
                            - metadata:
                                descriptor_key: hits_addend
                                metadata_key: {key: usage, path: [{key: cost}]}
                      timeout: 5s
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: {cluster_name: tallyhouse-reports}
                          retry_policy: *retries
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
      typed_extension_protocol_options: &http2
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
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
      typed_extension_protocol_options: *http2
      load_assignment: {cluster_name: tallyhouse-reports, endpoints: *edges}

    - name: service
      load_assignment:
        cluster_name: service
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 8001}
