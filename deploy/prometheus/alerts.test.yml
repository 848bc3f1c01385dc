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

  - name: a full store with no open session is one alert, from its first failed request
    interval: 10s
    input_series:
      - {series: 'up{job="enbanc", instance="a"}', values: 1x180}
      - {series: 'enbanc_http_requests_total{job="enbanc", instance="a", status="504"}', values: _x60 1x59 2x60}
      - {series: enbanc_sessions, values: 0x180}
      - {series: enbanc_engine_committed_total, values: 500x180}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 9m}
      - {expr: 'count(ALERTS{alertname="WritesFailing", alertstate="firing"})', eval_time: 11m, exp_samples: [{value: 1}]}
      - {expr: count(ALERTS), eval_time: 18m}
      - {expr: count(ALERTS), eval_time: 21m, exp_samples: [{value: 1}]}

  - name: a failed write is no alert if it is old, or tokens have followed it, or another alert covers it
    interval: 10s
    input_series:
      - {series: 'up{job="enbanc", instance="a"}', values: 1x180}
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
    alert_rule_test:
      - eval_time: 8m
        alertname: ServerLost
        exp_alerts:
          - exp_labels: {firm: firm-07, server: "1", severity: ticket}
            exp_annotations: {summary: "firm-07/1 has stopped serving."}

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
