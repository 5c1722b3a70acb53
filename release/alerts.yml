# Prometheus alert rules. docs/operations.md says what to do about each.
# They expect the servers to be scraped as the job "tessera", one cluster to a Prometheus.
groups:
  - name: tessera
    rules:
      - alert: TesseraManyServersDown
        expr: count(up{job="tessera"} == 0) >= 2 and avg(up{job="tessera"}) < 0.75
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} servers are down: too many to be replaced unasked"

      - alert: TesseraBoardsStalled
        expr: tessera_replicas_stalled > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} boards on {{ $labels.instance }} have no majority, and refuse edits"

      - alert: TesseraBoardsInDoubt
        expr: tessera_replicas_in_doubt > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} boards on {{ $labels.instance }} are in doubt, and refuse moves and default reads"

      - alert: TesseraServerFenced
        expr: tessera_fenced == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has met another directory of its cluster, and refuses edits"

      - alert: TesseraDiskFull
        expr: tessera_log_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"

      - alert: TesseraBoardStuck
        expr: increase(tessera_parts_stuck_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "An app on {{ $labels.instance }} broke a hold, and left its board in doubt"

      - alert: TesseraOverloaded
        expr: rate(tessera_edits_shed_total[5m]) + rate(tessera_gateway_overloads_total[5m]) + rate(tessera_board_overloads_total[5m]) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns requests away for lack of room"

      - alert: TesseraEditsSetAside
        expr: tessera_set_aside_lost_copies > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} may have confirmed edits that their boards lack"

      - alert: TesseraServerDown
        expr: up{job="tessera"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: TesseraServerNotReady
        expr: tessera_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not joined, or not caught up"

      - alert: TesseraServerRestarting
        expr: changes(process_start_time_seconds{job="tessera"}[30m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"

      - alert: TesseraServerSlow
        expr: avg_over_time(tessera_slow[10m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot keep up, and has given its work away"

      - alert: TesseraEditsSlow
        expr: tessera_edit_wait_p99_microseconds > 100000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 1% of the edits through {{ $labels.instance }} take 100 ms or more"

      - alert: TesseraDiskDamaged
        expr: >
          increase(tessera_log_read_failures_total[1h]) > 0
          or (tessera_log_flaws_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its log"

      - alert: TesseraLogDestroyed
        expr: increase(tessera_log_segments_destroyed_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Another program has destroyed files of the log on {{ $labels.instance }}"

      - alert: TesseraReplicaDiverged
        expr: increase(tessera_replicas_diverged_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A replica on {{ $labels.instance }} was contradicted by its majority"

      - alert: TesseraDiskNearlyFull
        expr: tessera_disk_free_bytes / tessera_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Under a tenth of the disk of {{ $labels.instance }} is free"

      - alert: TesseraBoardsFillHeap
        expr: tessera_board_state_bytes / tessera_board_state_limit_bytes > 0.75
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The boards on {{ $labels.instance }} take three quarters of their memory"

      - alert: TesseraHistoryNearlyFull
        expr: tessera_archive_full_percent > 75
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The history on {{ $labels.instance }} is running out of room: grow the disk, add servers, lower a retention or purge a board"

      - alert: TesseraHistoryLost
        expr: >
          increase(tessera_archive_edits_cut_total[1h]) > 0
          or increase(tessera_history_edits_lost_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Edits have left the history on {{ $labels.instance }} before they expired"

      - alert: TesseraHistoryAtRisk
        expr: >
          tessera_archive_failing > 0
          or tessera_archive_unreadable_files > 0
          or increase(tessera_archive_damaged_files_total[1h]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write or read its history, or has found damage in it"

      - alert: TesseraCertificateExpiring
        expr: (tessera_certificate_expiry_time_seconds > 0) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks, or has expired"

      - alert: TesseraProviderKeysStale
        expr: tessera_provider_keys_age_seconds > 300
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the identity provider's keys, so withdrawn ones stay in force"

      - alert: TesseraIncompatiblePeer
        expr: increase(tessera_datagrams_dropped_incompatible_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is greeted by a server of a release that it cannot talk to"
