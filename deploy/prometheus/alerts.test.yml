# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a silent firm is one alert, however many gateways and symptoms there are
    interval: 10s
    input_series:
      - {series: 'enbanc_firm_silent{firm="firm-07", instance="a"}', values: 0x5 1x60}
      - {series: 'enbanc_firm_silent{firm="firm-07", instance="b"}', values: 0x5 1x60}
      - {series: 'enbanc_server_up{firm="firm-07", server="0"}', values: 1x5 stale}
      - {series: enbanc_sessions, values: 9x66}
      - {series: enbanc_sessions_paused, values: 0x5 9x60}
      - {series: enbanc_engine_committed_total, values: 0+100x5 500x60}
    alert_rule_test:
      - {eval_time: 50s, alertname: FirmSilent}
      - eval_time: 80s
        alertname: FirmSilent
        exp_alerts:
          - exp_labels: {firm: firm-07, severity: page}
            exp_annotations: {summary: "firm-07 does not answer, so the sessions that need it are paused."}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 10m, exp_samples: [{value: 1}]}

  - name: a long wait is an alert once it lasts
    interval: 1m
    input_series:
      - {series: enbanc_queue_wait_seconds, values: 200x5 0x5 120x15}
    alert_rule_test:
      - {eval_time: 11m, alertname: QueueLong}
      - eval_time: 25m
        alertname: QueueLong
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Lawyers wait 2m 0s for a draft to start."}

  - name: a removed firm, for which two old sessions wait, hides no other fault
    interval: 10s
    input_series:
      - {series: 'enbanc_firm_silent{firm="firm-07"}', values: 1x60}
      - {series: 'enbanc_sessions{coordinator="east", instance="a"}', values: 2x60}
      - {series: 'enbanc_sessions{coordinator="west", instance="a"}', values: 1x60}
      - {series: enbanc_sessions_paused, values: 2x60}
      - {series: enbanc_engine_committed_total, values: 500x60}
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"NothingCommitted|SessionsPaused", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{value: 2}]

  - name: a lone contract that is being read pages nobody, unless the reading stops or a draft stands beside it
    interval: 10s
    input_series:
      - {series: 'enbanc_sessions{coordinator="east"}', values: 1x89 2x30}
      - {series: enbanc_sessions_unread, values: 1x120}
      - {series: enbanc_engine_committed_total, values: 500x120}
      - {series: 'enbanc_server_read_total{firm="firm-00", server="0"}', values: 0+5000x29 150000x29 150000+5000x60}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 150s}
      - {expr: &paged 'count(ALERTS{alertname="NothingCommitted", alertstate="firing"})', eval_time: 9m, exp_samples: [{value: 1}]}
      - {expr: count(ALERTS), eval_time: 14m}
      - {expr: *paged, eval_time: 18m, exp_samples: [{value: 1}]}

  - name: a full store with no open session is one alert, from its first failed request
    interval: 10s
    input_series:
      - {series: 'up{job="enbanc", instance="a"}', values: 1x180}
      - {series: 'enbanc_coordinators{job="enbanc", instance="a"}', values: 1x180}
      - {series: 'enbanc_http_requests_total{job="enbanc", instance="a", status="504"}', values: _x60 1x59 2x60}
      - {series: enbanc_sessions, values: 0x180}
      - {series: enbanc_engine_committed_total, values: 500x180}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 9m}
      - {expr: 'count(ALERTS{alertname="WritesFailing", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
      - {expr: count(ALERTS), eval_time: 18m}
      - {expr: count(ALERTS), eval_time: 21m, exp_samples: [{value: 1}]}

  - name: an old failed write is no alert when full scrapes resume
    interval: 10s
    input_series:
      - {series: 'up{job="enbanc", instance="a"}', values: 1x120}
      - {series: 'enbanc_coordinators{job="enbanc", instance="a"}', values: _x60 1x60}
      - {series: 'enbanc_http_requests_total{job="enbanc", instance="a", status="504"}', values: _x60 3x60}
    alert_rule_test:
      - {eval_time: 11m, alertname: WritesFailing}

  - name: a failed write is no alert if it is old, or tokens have followed it, or another alert covers it
    interval: 10s
    input_series:
      - {series: 'up{job="enbanc", instance="a"}', values: 1x180}
      - {series: 'enbanc_coordinators{job="enbanc", instance="a"}', values: 1x180}
      - {series: 'enbanc_http_requests_total{job="enbanc", instance="a", status="504"}', values: 7x59 8x59 9x60}
      - {series: enbanc_sessions, values: 0x110 3x69}
      - {series: enbanc_engine_committed_total, values: 500x62 600x117}
    alert_rule_test:
      - {eval_time: 2m, alertname: WritesFailing}
      - {eval_time: 11m, alertname: WritesFailing}
      - {eval_time: 21m, alertname: WritesFailing}

  - name: a firm's second server is missed
    interval: 1m
    input_series:
      - {series: 'enbanc_firm_silent{firm="firm-07"}', values: 0x10}
      - {series: 'enbanc_server_up{firm="firm-07", server="0"}', values: 1x10}
      - {series: 'enbanc_server_up{firm="firm-07", server="1"}', values: 1 1 stale}
      - {series: 'enbanc_problem{kind="server", name="firm-07/1"}', values: _ _ 1x8}
    alert_rule_test:
      - eval_time: 8m
        alertname: ServerLost
        exp_alerts:
          - exp_labels: {firm: firm-07, server: "1", severity: ticket}
            exp_annotations: {summary: "firm-07/1 has stopped serving."}

  - name: an alert lasts as long as the status names its problem, and each node has its own
    interval: 1m
    input_series:
      - {series: enbanc_coordinators, values: 2 1x29}
      - {series: 'enbanc_server_up{firm="firm-07", server="1"}', values: 1 stale}
      - {series: 'enbanc_problem{kind="server", name="firm-07/1"}', values: _ 1x9 stale}
      - {series: 'enbanc_problem{kind="node", name="west"}', values: _ 1x9 stale}
      - {series: 'enbanc_problem{kind="node", name="gateway-b"}', values: _ 1x9 stale}
      - {series: 'enbanc_problem{kind="damage"}', values: _ 1x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="RedundancyLost"}', value: 2}
          - {labels: '{alertname="ServerLost"}', value: 1}
          - {labels: '{alertname="StoreDamaged"}', value: 1}
      - {expr: count(ALERTS), eval_time: 13m}

  - name: only the certificate with 13 days left is reported
    interval: 1m
    input_series:
      - {series: 'enbanc_certificate_expiry_seconds{name="east"}', values: 1123200x2}
      - {series: 'enbanc_certificate_expiry_seconds{name="west"}', values: 1296000x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: CertificateExpiring
        exp_alerts:
          - exp_labels: {name: east, severity: ticket}
            exp_annotations: {summary: "The certificate of east expires within 14 days."}

  - name: a store node is lost once no gateway hears it, and is then one alert
    interval: 1m
    input_series:
      - {series: 'enbanc_store_node_up{node="store-1", instance="a"}', values: 0x40 1x19}
      - {series: 'enbanc_store_node_up{node="store-1", instance="b"}', values: 1x19 0x20 1x19}
      - {series: 'enbanc_store_problems{instance="a"}', values: 1x60}
      - {series: 'enbanc_store_problems{instance="b"}', values: 0x19 1x40}
    alert_rule_test:
      - eval_time: 23m
        alertname: StoreNodeLost
        exp_alerts:
          - exp_labels: {node: store-1, severity: page}
            exp_annotations: {summary: "store-1 is out of service, so the store has less to spare."}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 19m}
      - {expr: count(ALERTS), eval_time: 39m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="StoreAiling", alertstate="firing"})', eval_time: 55m, exp_samples: [{value: 1}]}

  - name: the service level is judged over all gateways, without bulk work
    interval: 1m
    input_series:
      - {series: 'enbanc_time_to_first_token_seconds_bucket{tier="ordinary", le="10.0", instance="a"}', values: 0+50x60}
      - {series: 'enbanc_time_to_first_token_seconds_count{tier="ordinary", instance="a"}', values: 0+50x60}
      - {series: 'enbanc_time_to_first_token_seconds_bucket{tier="ordinary", le="10.0", instance="b"}', values: 0+46x29 1380+40x30}
      - {series: 'enbanc_time_to_first_token_seconds_count{tier="ordinary", instance="b"}', values: 0+50x60}
      - {series: 'enbanc_time_to_first_token_seconds_count{tier="bulk"}', values: 0+900x60}
      - {series: 'enbanc_session_tokens_per_second_bucket{tier="ordinary", le="10.0"}', values: 0+4x29 120+25x30}
      - {series: 'enbanc_session_tokens_per_second_count{tier="ordinary"}', values: 0+100x60}
    alert_rule_test:
      - eval_time: 50m
        alertname: FirstTokensLate
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "10% of drafts take over 10 s to begin."}
      - eval_time: 50m
        alertname: SessionsSlow
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "25% of drafts get 10 tokens/s or less."}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 29m}

  - name: a few slow drafts at night miss no service level
    interval: 1m
    input_series:
      - {series: 'enbanc_time_to_first_token_seconds_bucket{tier="ordinary", le="10.0"}', values: 0x30}
      - {series: 'enbanc_time_to_first_token_seconds_count{tier="ordinary"}', values: 0+1x30}
      - {series: 'enbanc_session_tokens_per_second_bucket{tier="ordinary", le="10.0"}', values: 0+1x30}
      - {series: 'enbanc_session_tokens_per_second_count{tier="ordinary"}', values: 0+1x30}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 29m}
