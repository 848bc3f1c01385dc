# docs/runbook.md has a section for each alert. All gateways report the same things, so the rules
# combine them, and one fault is one alert.
groups:
  - name: enbanc
    rules:
      - alert: FirmSilent
        expr: min by (firm) (enbanc_firm_silent) == 1
        for: 20s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.firm }} does not answer, so the sessions that need it are paused."}

      - alert: NoCoordinator
        expr: max(enbanc_coordinators) == 0
        for: 20s
        labels: {severity: page}
        annotations: {summary: "No gateway hears a coordinator."}

      - alert: NoGateway
        expr: max(up{job="enbanc"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No gateway can be scraped. A scrape needs the store, so check that too."}

      - alert: NothingCommitted
        expr: >-
          max(enbanc_sessions) > 0 and sum(rate(enbanc_engine_committed_total[1m])) == 0
          unless (max(enbanc_firm_silent) == 1
          and max(enbanc_sessions_paused) >= sum(max by (coordinator) (enbanc_sessions)))
          unless (sum(rate(enbanc_server_read_total[1m])) > 0
          and max(enbanc_sessions_unread) >= sum(max by (coordinator) (enbanc_sessions)))
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Sessions that wait for no silent firm are open, but no token is committed."}

      # A gateway's first 504 begins a series, in which `increase` sees no rise.
      - alert: WritesFailing
        expr: >-
          count(increase(enbanc_http_requests_total{status="504"}[5m]) > 0
          or (enbanc_http_requests_total{status="504"} unless enbanc_http_requests_total offset 5m)
          and on (job, instance) enbanc_coordinators offset 5m)
          unless sum(increase(enbanc_engine_committed_total[5m])) > 0
          unless count(ALERTS{alertname="NothingCommitted"})
        labels: {severity: page}
        annotations: {summary: "The store has failed to save a request, and no token has been committed since."}

      - alert: SessionsPaused
        expr: >-
          max(enbanc_sessions_paused) > 0
          unless (max(enbanc_firm_silent) == 1
          and max(enbanc_sessions_paused) >= sum(max by (coordinator) (enbanc_sessions)))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Some sessions are paused, for another reason than a firm that stops them all."}

      - alert: RedundancyLost
        expr: >-
          max by (name) (enbanc_problem{kind="node"} > 0 and on (job, instance) enbanc_coordinators > 0)
          or on () (min(up{job="enbanc"}) == 0)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ or $labels.name "A gateway" }} is down or cut off.'}

      - alert: StoreDamaged
        expr: max(enbanc_problem{kind="damage"} > 0)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The store has lost rows, and the copies that have them will expire."}

      - alert: StoreNodeLost
        expr: max by (node) (enbanc_store_node_up) == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} is out of service, so the store has less to spare."}

      - alert: StoreAiling
        expr: min(enbanc_store_problems) > 0 unless min(max by (node) (enbanc_store_node_up)) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "All store nodes serve, but the status names a problem with one."}

      - alert: ServerLost
        expr: >-
          max by (firm, server) (label_replace(label_replace(enbanc_problem{kind="server"} > 0,
          "firm", "$1", "name", "(.*)/.*"), "server", "$1", "name", ".*/(.*)"))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.firm }}/{{ $labels.server }} has stopped serving."}

      - alert: Misconfigured
        expr: max(enbanc_problem{kind="other"} > 0)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "There is no roster, a node speaks another protocol, or a restore has left everybody masked."}

      - alert: FirmSlow
        expr: >-
          sum by (firm) (rate(enbanc_server_wait_seconds_total[5m]))
          / sum by (firm) (rate(enbanc_server_answers_total[5m])) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.firm }} takes {{ $value | humanizeDuration }} to answer."}

      # The service level. To set another, choose other bounds of the histograms for `le`.
      - alert: FirstTokensLate
        expr: >-
          1 - sum(increase(enbanc_time_to_first_token_seconds_bucket{tier="ordinary", le="10.0"}[10m]))
          / (sum(increase(enbanc_time_to_first_token_seconds_count{tier="ordinary"}[10m])) >= 20) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of drafts take over 10 s to begin."}

      - alert: SessionsSlow
        expr: >-
          sum(increase(enbanc_session_tokens_per_second_bucket{tier="ordinary", le="10.0"}[10m]))
          / (sum(increase(enbanc_session_tokens_per_second_count{tier="ordinary"}[10m])) >= 20) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of drafts get 10 tokens/s or less."}

      - alert: QueueLong
        expr: max(enbanc_queue_wait_seconds) > 60
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Lawyers wait {{ $value | humanizeDuration }} for a draft to start."}

      - alert: RequestsRefused
        expr: sum(rate(enbanc_http_requests_total{status="429"}[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "New sessions are being refused for lack of room."}

      - alert: CertificateExpiring
        expr: min by (name) (enbanc_certificate_expiry_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.name }} expires within 14 days."}
