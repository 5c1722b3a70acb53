# For `promtool test rules`. In each case s1 has the trouble, and s2 something that must not alert.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tessera", instance="s1"}', values: '0x30'}
      - {series: 'up{job="tessera", instance="s2"}', values: '1x5 0x30'}
      - {series: 'up{job="tessera", instance="s3"}', values: '1x40'}
    alert_rule_test:
      - {alertname: TesseraManyServersDown, eval_time: 4m, exp_alerts: []}
      - alertname: TesseraManyServersDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 servers are down: too many to be replaced unasked"}

  - interval: 1m
    input_series:
      - {series: 'tessera_replicas_stalled{job="tessera", instance="s1"}', values: '0 3x30'}
      - {series: 'tessera_replicas_stalled{job="tessera", instance="s2"}', values: '0 3 0x30'}
    alert_rule_test:
      - alertname: TesseraBoardsStalled
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "3 boards on s1 have no majority, and refuse edits"}

  - interval: 1m
    input_series:
      - {series: 'tessera_replicas_in_doubt{job="tessera", instance="s1"}', values: '0 2x30'}
      - {series: 'tessera_replicas_in_doubt{job="tessera", instance="s2"}', values: '0 2 0x30'}
    alert_rule_test:
      - alertname: TesseraBoardsInDoubt
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "2 boards on s1 are in doubt, and refuse moves and default reads"}

  - interval: 1m
    input_series:
      - {series: 'tessera_log_disk_full{job="tessera", instance="s1"}', values: '0 1x30'}
      - {series: 'tessera_log_disk_full{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraDiskFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "The disk of s1 is full"}

  - interval: 1m
    input_series:
      - {series: 'tessera_fenced{job="tessera", instance="s1"}', values: '0 1x30'}
      - {series: 'tessera_fenced{job="tessera", instance="s2"}', values: '0 1 0x30'}
    alert_rule_test:
      - alertname: TesseraServerFenced
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 has met another directory of its cluster, and refuses edits"}

  - interval: 1m
    input_series:
      - {series: 'tessera_set_aside_lost_copies{job="tessera", instance="s1"}', values: '0 2x30'}
      - {series: 'tessera_set_aside_lost_copies{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraEditsSetAside
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "2 copies on s1 may have confirmed edits that their boards lack"}

  - interval: 1m
    input_series:
      - {series: 'tessera_parts_stuck_total{job="tessera", instance="s1"}', values: '0 0 1x30'}
      - {series: 'tessera_parts_stuck_total{job="tessera", instance="s2"}', values: '1x30'}
    alert_rule_test:
      - alertname: TesseraBoardStuck
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "An app on s1 broke a hold, and left its board in doubt"}

  - interval: 1m
    input_series:
      - {series: 'tessera_gateway_overloads_total{job="tessera", instance="s1"}', values: '0+50x30'}
      - {series: 'tessera_edits_shed_total{job="tessera", instance="s1"}', values: '0+50x30'}
      - {series: 'tessera_edits_shed_total{job="tessera", instance="s2"}', values: '0x30'}
      - {series: 'tessera_board_overloads_total{job="tessera", instance="s1"}', values: '0x30'}
      - {series: 'tessera_gateway_overloads_total{job="tessera", instance="s2"}', values: '0 0 50x30'}
      - {series: 'tessera_board_overloads_total{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 turns requests away for lack of room"}

  - interval: 1m
    input_series:
      - {series: 'up{job="tessera", instance="s1"}', values: '1 0x30'}
      - {series: 'up{job="tessera", instance="s2"}', values: '1 0 1x30'}
    alert_rule_test:
      - alertname: TesseraServerDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 does not answer"}

  - interval: 1m
    input_series:
      - {series: 'tessera_ready{job="tessera", instance="s1"}', values: '0x30'}
      - {series: 'tessera_ready{job="tessera", instance="s2"}', values: '0x8 1x30'}
    alert_rule_test:
      - alertname: TesseraServerNotReady
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 has not joined, or not caught up"}

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="tessera", instance="s1"}', values: '1 2 3 4x30'}
      - {series: 'process_start_time_seconds{job="tessera", instance="s2"}', values: '1 2x30'}
    alert_rule_test:
      - alertname: TesseraServerRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 keeps restarting"}

  - interval: 1m
    input_series:
      - {series: 'tessera_slow{job="tessera", instance="s1"}', values: '1x30'}
      - {series: 'tessera_slow{job="tessera", instance="s2"}', values: '0 0 1 0x30'}
    alert_rule_test:
      - alertname: TesseraServerSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 cannot keep up, and has given its work away"}

  - interval: 1m
    input_series:
      - {series: 'tessera_edit_wait_p99_microseconds{job="tessera", instance="s1"}', values: '150000x30'}
      - {series: 'tessera_edit_wait_p99_microseconds{job="tessera", instance="s2"}', values: '900000 9000x30'}
    alert_rule_test:
      - alertname: TesseraEditsSlow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "Over 1% of the edits through s1 take 100 ms or more"}

  - interval: 1m
    input_series:
      - {series: 'tessera_log_flaws_total{job="tessera", instance="s1"}', values: '1x30'}
      - {series: 'process_start_time_seconds{job="tessera", instance="s1"}', values: '0x30'}
      - {series: 'tessera_log_flaws_total{job="tessera", instance="s2"}', values: '1x30'}
      - {series: 'process_start_time_seconds{job="tessera", instance="s2"}', values: '-7200x30'}
    alert_rule_test:
      - alertname: TesseraDiskDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 has found damage in its log"}

  - interval: 1m
    input_series:
      - {series: 'tessera_log_segments_destroyed_total{job="tessera", instance="s1"}', values: '0 0 4x30'}
      - {series: 'tessera_log_segments_destroyed_total{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraLogDestroyed
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "Another program has destroyed files of the log on s1"}

  - interval: 1m
    input_series:
      - {series: 'tessera_replicas_diverged_total{job="tessera", instance="s1"}', values: '0 0 1x30'}
      - {series: 'tessera_replicas_diverged_total{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraReplicaDiverged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "A replica on s1 was contradicted by its majority"}

  - interval: 1m
    input_series:
      - {series: 'tessera_datagrams_dropped_incompatible_total{job="tessera", instance="s1"}', values: '0+9x30'}
      - {series: 'tessera_datagrams_dropped_incompatible_total{job="tessera", instance="s2"}', values: '9x30'}
    alert_rule_test:
      - alertname: TesseraIncompatiblePeer
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 is greeted by a server of a release that it cannot talk to"}

  - interval: 1m
    input_series:
      - {series: 'tessera_disk_free_bytes{job="tessera", instance="s1"}', values: '9x30'}
      - {series: 'tessera_disk_size_bytes{job="tessera", instance="s1"}', values: '100x30'}
      - {series: 'tessera_disk_free_bytes{job="tessera", instance="s2"}', values: '11x30'}
      - {series: 'tessera_disk_size_bytes{job="tessera", instance="s2"}', values: '100x30'}
    alert_rule_test:
      - alertname: TesseraDiskNearlyFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "Under a tenth of the disk of s1 is free"}

  - interval: 1m
    input_series:
      - {series: 'tessera_certificate_expiry_time_seconds{job="tessera", instance="s1"}', values: '1000000x30'}
      - {series: 'tessera_certificate_expiry_time_seconds{job="tessera", instance="s2"}', values: '2000000x30'}
      - {series: 'tessera_certificate_expiry_time_seconds{job="tessera", instance="s3"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraCertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "The certificate of s1 expires within two weeks, or has expired"}

  - interval: 1m
    input_series:
      - {series: 'tessera_provider_keys_age_seconds{job="tessera", instance="s1"}', values: '0+60x30'}
      - {series: 'tessera_provider_keys_age_seconds{job="tessera", instance="s2"}', values: '59x30'}
    alert_rule_test:
      - alertname: TesseraProviderKeysStale
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 cannot fetch the identity provider's keys, so withdrawn ones stay in force"}

  - interval: 1m
    input_series:
      - {series: 'tessera_archive_full_percent{job="tessera", instance="s1"}', values: '70 80x30'}
      - {series: 'tessera_archive_full_percent{job="tessera", instance="s2"}', values: '70x30'}
    alert_rule_test:
      - alertname: TesseraHistoryNearlyFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "The history on s1 is running out of room: grow the disk, add servers, lower a retention or purge a board"}

  - interval: 1m
    input_series:
      - {series: 'tessera_archive_edits_cut_total{job="tessera", instance="s1"}', values: '0 0 500x30'}
      - {series: 'tessera_archive_edits_cut_total{job="tessera", instance="s2"}', values: '0x30'}
    alert_rule_test:
      - alertname: TesseraHistoryLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "Edits have left the history on s1 before they expired"}

  - interval: 1m
    input_series:
      - {series: 'tessera_board_state_bytes{job="tessera", instance="s1"}', values: '70x10 80x30'}
      - {series: 'tessera_board_state_limit_bytes{job="tessera", instance="s1"}', values: '100x40'}
    alert_rule_test:
      - alertname: TesseraBoardsFillHeap
        eval_time: 10m
      - alertname: TesseraBoardsFillHeap
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "The boards on s1 take three quarters of their memory"}

  - interval: 1m
    input_series:
      - {series: 'tessera_archive_failing{job="tessera", instance="s1"}', values: '0 3x30'}
      - {series: 'tessera_archive_failing{job="tessera", instance="s2"}', values: '0 1 0x30'}
    alert_rule_test:
      - alertname: TesseraHistoryAtRisk
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, job: tessera, instance: s1}
            exp_annotations: {summary: "s1 cannot write or read its history, or has found damage in it"}
