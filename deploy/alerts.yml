# Prometheus rules for a scrape job named flotilla. docs/operations.md says what each one means.
groups:
  - name: flotilla
    rules:
      - alert: FlotillaDatabasesUnavailable
        expr: sum(flotilla_unavailable_groups) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} replicas cannot reach a majority"}

      - alert: FlotillaDiskFull
        expr: flotilla_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses writes for lack of space"}

      - alert: FlotillaRequestsFailing
        expr: |
          sum(rate(flotilla_requests_total{outcome=~"not_applied|unknown"}[2m]))
            > 0.01 * sum(rate(flotilla_requests_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Over 1% of SQL requests are refused or end unknown"}

      - alert: FlotillaNodeDown
        expr: up{job="flotilla"} == 0
        for: 2m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: FlotillaDatabasesAtRisk
        expr: sum(flotilla_at_risk_groups) > 0
        for: 20m
        labels: {severity: warn}
        annotations: {summary: "{{ $value }} databases have long been short of a replica"}

      - alert: FlotillaReplicasDamaged
        expr: max_over_time(flotilla_damaged_replicas[15m]) > 0
        labels: {severity: warn}
        annotations: {summary: "Files on {{ $labels.instance }} failed their checksums"}

      - alert: FlotillaSlow
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(flotilla_request_duration_seconds_bucket[5m]))) > 0.15
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "The 99th percentile of latency is {{ $value }} s"}

      - alert: FlotillaDiskFilling
        expr: predict_linear(flotilla_disk_free_bytes[3h], 24 * 3600) < 2^30
        for: 1h
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} will run out of space within a day"}

      - alert: FlotillaNodeRestarting
        expr: changes(process_start_time_seconds{job="flotilla"}[30m]) > 2
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} keeps restarting"}
