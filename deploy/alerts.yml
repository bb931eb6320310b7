# Prometheus rules for one cluster, scraped as a job named flotilla. docs/reference/alerts.md says what
# each one means, and alerts_test.yml beside this file tests them.
#
# flotilla_status_* is the verdict of `flotilla status` at each of up to five nodes. One that is cut
# off sees only trouble, so the rules on problems go by the node that sees the least.
groups:
  - name: flotilla
    rules:
      - alert: FlotillaClusterDown
        expr: absent(up{job="flotilla"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No node answers"}

      - alert: FlotillaDatabasesUnavailable
        expr: min(flotilla_status_level) == 2
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some databases take no writes; flotilla status says why"}

      - alert: FlotillaStatusUnknown
        expr: absent(flotilla_status_level) and on () max(up{job="flotilla"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Nodes answer, but none of those that hold the root database"}

      - alert: FlotillaDiskFull
        expr: flotilla_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses writes for lack of space"}

      - alert: FlotillaRequestsFailing
        expr: |
          sum(rate(flotilla_requests_total{outcome=~"not_applied|unknown"}[2m]))
            > 0.01 * sum(rate(flotilla_requests_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of SQL requests are refused or end unknown"}

      - alert: FlotillaNodeDown
        expr: up{job="flotilla"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: FlotillaDatabasesAtRisk
        expr: min(flotilla_status_level) > 0
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "The cluster has not been healthy for 20 minutes; flotilla status says why"}

      - alert: FlotillaUpkeepFailing
        expr: max(flotilla_status_findings{kind=~"upkeep_failing|log_stuck"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Background work keeps failing on {{ $value }} of the nodes"}

      - alert: FlotillaMigrationFailed
        expr: max(flotilla_status_findings{kind="migration_failed"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A migration has failed; flotilla status names it"}

      - alert: FlotillaBackupFailing
        expr: max(flotilla_status_findings{kind=~"backup_failing|backup_conflict"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The backup is refused, or has lost something; flotilla backup status says what"}

      - alert: FlotillaBackupBehind
        expr: max(flotilla_status_findings{kind=~"backup_behind|backup_unknown"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Some writes are not known to be in the backup; flotilla backup status says why"}

      - alert: FlotillaReplicasDamaged
        # increase() misses what a node finds between its start and its first scrape.
        expr: |
          increase(flotilla_damage_found_total[1h]) > 0
            or flotilla_damage_found_total > 0 and time() - process_start_time_seconds < 3600
            or flotilla_damaged_replicas > 0
        labels: {severity: warning}
        annotations: {summary: "Files on {{ $labels.instance }} failed their checksums"}

      - alert: FlotillaFeedBehind
        expr: flotilla_feed_lag_seconds > 60 or up{job="flotilla-feed"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The consumer of the change feed at {{ $labels.instance }} is behind, or down"}

      - alert: FlotillaNoRoomForRepair
        expr: min(flotilla_status_findings{kind="no_room_for_repair"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "If a node dies, its replicas may not fit on the others"}

      - alert: FlotillaCopiesSetAside
        expr: max(flotilla_status_findings{kind="set_aside"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Copies that were set aside wait for an operator"}

      - alert: FlotillaSlow
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(flotilla_request_duration_seconds_bucket[5m]))) > 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of latency is {{ $value }} s"}

      - alert: FlotillaDiskFilling
        expr: predict_linear(flotilla_disk_free_bytes[3h], 24 * 3600) < 2^30
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will run out of space within a day"}

      - alert: FlotillaNodeRestarting
        expr: changes(process_start_time_seconds{job="flotilla"}[30m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps restarting"}
