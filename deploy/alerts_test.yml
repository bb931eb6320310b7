# promtool test rules deploy/alerts_test.yml
# A check without exp_alerts requires the alert to be silent.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: one node dies, and then the last
    interval: 1m
    input_series:
      - series: up{job="flotilla", instance="n1"}
        values: 1 0x10
      - series: up{job="flotilla", instance="n2"}
        values: 1x4 0x5
    alert_rule_test:
      - {alertname: FlotillaClusterDown, eval_time: 4m}
      - alertname: FlotillaClusterDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node answers"}

  - name: a node is cut off, and then the others see trouble too
    interval: 1m
    input_series:
      - series: flotilla_status_level{instance="n1"}
        values: 2x10
      - series: flotilla_status_level{instance="n2"}
        values: 1x4 2x5
    alert_rule_test:
      - {alertname: FlotillaDatabasesUnavailable, eval_time: 4m}
      - alertname: FlotillaDatabasesUnavailable
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Some databases take no writes; flotilla status says why"}

  - name: the root's nodes die, and then the rest
    interval: 1m
    input_series:
      - series: up{job="flotilla", instance="n6"}
        values: 1x9 0x5
      - series: flotilla_status_level{instance="n1"}
        values: 0x4 stale
    alert_rule_test:
      - {alertname: FlotillaStatusUnknown, eval_time: 4m}
      - {alertname: FlotillaStatusUnknown, eval_time: 12m}
      - alertname: FlotillaStatusUnknown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Nodes answer, but none of those that hold the root database"}

  - name: the bucket is cut off, and comes back without its key
    interval: 1m
    input_series:
      - series: flotilla_status_findings{instance="n1", kind="backup_behind"}
        values: 0 1x7 0x3
      - series: flotilla_status_findings{instance="n1", kind="backup_failing"}
        values: 0x8 1x3
    alert_rule_test:
      - {alertname: FlotillaBackupBehind, eval_time: 4m}
      - {alertname: FlotillaBackupFailing, eval_time: 7m}
      - alertname: FlotillaBackupBehind
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Some writes are not known to be in the backup; flotilla backup status says why"}
      - alertname: FlotillaBackupFailing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The backup is refused, or has lost something; flotilla backup status says what"}

  - name: a disk fills
    interval: 1m
    input_series:
      - series: flotilla_disk_full{instance="n1"}
        values: 0 0 1
    alert_rule_test:
      - {alertname: FlotillaDiskFull, eval_time: 1m}
      - alertname: FlotillaDiskFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: n1}
            exp_annotations: {summary: "n1 refuses writes for lack of space"}

  - name: one request in 200 fails, and then one in 10
    interval: 1m
    input_series:
      - series: flotilla_requests_total{outcome="ok"}
        values: 0+1000x20
      - series: flotilla_requests_total{outcome="not_applied"}
        values: 0+5x9 150+100x10
    alert_rule_test:
      - {alertname: FlotillaRequestsFailing, eval_time: 9m}
      - alertname: FlotillaRequestsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Over 1% of SQL requests are refused or end unknown"}

  - name: a node restarts, and later dies
    interval: 1m
    input_series:
      - series: up{job="flotilla", instance="n1"}
        values: 1 0 1 1 0x5
      - series: up{job="flotilla", instance="n2"}
        values: 1x9
    alert_rule_test:
      - {alertname: FlotillaNodeDown, eval_time: 1m}
      - {alertname: FlotillaNodeDown, eval_time: 3m}
      - alertname: FlotillaNodeDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: n1}
            exp_annotations: {summary: "n1 does not answer"}

  - name: repair does not finish
    interval: 1m
    input_series:
      - series: flotilla_status_level{instance="n1"}
        values: 0 1x15 2x15
    alert_rule_test:
      - {alertname: FlotillaDatabasesAtRisk, eval_time: 15m}
      - alertname: FlotillaDatabasesAtRisk
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster has not been healthy for 20 minutes; flotilla status says why"}

  - name: upkeep fails
    interval: 1m
    input_series:
      - series: flotilla_status_findings{instance="n1", kind="upkeep_failing"}
        values: 0 1 0 0 2x5
    alert_rule_test:
      - {alertname: FlotillaUpkeepFailing, eval_time: 1m}
      - {alertname: FlotillaUpkeepFailing, eval_time: 3m}
      - alertname: FlotillaUpkeepFailing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Background work keeps failing on 2 of the nodes"}

  - name: damage is repaired between two scrapes
    interval: 1m
    input_series:
      - series: flotilla_damage_found_total{instance="n1"}
        values: 0x99 10x99
      - series: flotilla_damaged_replicas{instance="n1"}
        values: 0x199
      - series: process_start_time_seconds{instance="n1"}
        values: 0x199
    alert_rule_test:
      - {alertname: FlotillaReplicasDamaged, eval_time: 99m}
      - {alertname: FlotillaReplicasDamaged, eval_time: 170m}
      - alertname: FlotillaReplicasDamaged
        eval_time: 150m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "Files on n1 failed their checksums"}

  - name: a node finds as much damage when it starts as it had before
    interval: 1m
    input_series:
      - series: flotilla_damage_found_total{instance="n1"}
        values: 1x199
      - series: process_start_time_seconds{instance="n1"}
        values: 0x99 6000x99
    alert_rule_test:
      - {alertname: FlotillaReplicasDamaged, eval_time: 99m}
      - {alertname: FlotillaReplicasDamaged, eval_time: 170m}
      - alertname: FlotillaReplicasDamaged
        eval_time: 101m
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "Files on n1 failed their checksums"}

  - name: the disks get too full to lose one
    interval: 1m
    input_series:
      - series: flotilla_status_findings{instance="n1", kind="no_room_for_repair"}
        values: 0 5x20
    alert_rule_test:
      - {alertname: FlotillaNoRoomForRepair, eval_time: 10m}
      - alertname: FlotillaNoRoomForRepair
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "If a node dies, its replicas may not fit on the others"}

  - name: copies stay set aside
    interval: 1m
    input_series:
      - series: flotilla_status_findings{instance="n1", kind="set_aside"}
        values: 0 1x70
    alert_rule_test:
      - {alertname: FlotillaCopiesSetAside, eval_time: 50m}
      - alertname: FlotillaCopiesSetAside
        eval_time: 62m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Copies that were set aside wait for an operator"}

  - name: a migration fails, and is withdrawn
    interval: 1m
    input_series:
      - series: flotilla_status_findings{instance="n1", kind="migration_failed"}
        values: 0 1x3 0x3
    alert_rule_test:
      - {alertname: FlotillaMigrationFailed, eval_time: 1m}
      - {alertname: FlotillaMigrationFailed, eval_time: 6m}
      - alertname: FlotillaMigrationFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A migration has failed; flotilla status names it"}

  - name: requests become slow
    interval: 1m
    input_series:
      - series: flotilla_request_duration_seconds_bucket{le="0.1"}
        values: 0+100x20 2000x20
      - series: flotilla_request_duration_seconds_bucket{le="0.5"}
        values: 0+100x20 2000x20
      - series: flotilla_request_duration_seconds_bucket{le="+Inf"}
        values: 0+100x41
    alert_rule_test:
      - {alertname: FlotillaSlow, eval_time: 20m}
      - alertname: FlotillaSlow
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The 99th percentile of latency is 0.5 s"}

  - name: a disk of 20 GB begins to lose 3 GB an hour
    interval: 1m
    input_series:
      - series: flotilla_disk_free_bytes{instance="n1"}
        values: 20000000000x179 20000000000-50000000x200
    alert_rule_test:
      - {alertname: FlotillaDiskFilling, eval_time: 3h}
      - alertname: FlotillaDiskFilling
        eval_time: 6h
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "n1 will run out of space within a day"}

  - name: a node restarts three times
    interval: 1m
    input_series:
      - series: process_start_time_seconds{job="flotilla", instance="n1"}
        values: 0 60 60 180 180 300
    alert_rule_test:
      - {alertname: FlotillaNodeRestarting, eval_time: 4m}
      - alertname: FlotillaNodeRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla, instance: n1}
            exp_annotations: {summary: "n1 keeps restarting"}

  - name: one consumer of the feed falls behind, and another dies
    interval: 1m
    input_series:
      - series: flotilla_feed_lag_seconds{job="flotilla-feed", instance="send"}
        values: 0+50x10
      - series: up{job="flotilla-feed", instance="mirror"}
        values: 1 1 0x8
    alert_rule_test:
      - {alertname: FlotillaFeedBehind, eval_time: 6m}
      - alertname: FlotillaFeedBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: flotilla-feed, instance: send}
            exp_annotations: {summary: "The consumer of the change feed at send is behind, or down"}
          - exp_labels: {severity: warning, job: flotilla-feed, instance: mirror}
            exp_annotations: {summary: "The consumer of the change feed at mirror is behind, or down"}
