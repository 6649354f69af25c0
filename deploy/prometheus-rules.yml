groups:
  - name: spoor
    rules:
      - alert: SpoorIndexingLag
        expr: max by (source) (spoor_lag_seconds) > 120
        for: 5m
        annotations:
          summary: "New logs of {{ $labels.source }} wait {{ $value | humanizeDuration }} for search and rules (+Inf: not known)"
      # A sweep takes at most 12 hours. For a source that gets late files and has no notifications, lower this to what you can wait.
      - alert: SpoorLateLag
        expr: max by (source) (spoor_late_lag_seconds) > 13 * 3600
        for: 15m
        annotations:
          summary: "A late file of {{ $labels.source }} may have waited {{ $value | humanizeDuration }} to be found"
      - alert: SpoorDeliveryBacklog
        expr: max by (destination) (spoor_delivery_backlog) > 0 and max by (destination) (spoor_delivery_failing) == 1
        for: 5m
        annotations:
          summary: "{{ $value }} alerts wait for {{ $labels.destination }}, which is failing"
      - alert: SpoorDeliveryBehind
        expr: max by (destination) (min_over_time(spoor_delivery_backlog[15m])) > 0
        annotations:
          summary: "{{ $labels.destination }} has not caught up in 15 minutes"
      - alert: SpoorAlertsUnreadable
        expr: max by (destination) (delta(spoor_delivery_unreadable[1h])) > 0
        annotations:
          summary: "{{ $labels.destination }} was sent stand-ins for alerts that cannot be read"
      - alert: SpoorCountingBehind
        expr: max(spoor_counting_lag_seconds) > 120
        for: 5m
        annotations:
          summary: "Matches wait {{ $value | humanizeDuration }} for the counting rules"
      - alert: SpoorCountingHeld
        expr: max by (rule) (spoor_counting_held_seconds) > 600
        annotations:
          summary: "A verdict of {{ $labels.rule }} has waited {{ $value | humanizeDuration }} for files to be indexed"
      - alert: SpoorCountingNotJudged
        expr: max by (rule) (spoor_counting_not_judged unless spoor_counting_not_judged <= spoor_counting_not_judged offset 1h) > 0
        annotations:
          summary: "Windows of {{ $labels.rule }} may lack matches; a backtest judges them"
      - alert: SpoorCountingDamaged
        expr: max(spoor_counting_loss) == 1
        annotations:
          summary: "Stored matches or windows were damaged, so counting rules may have missed alerts"
      - alert: SpoorScheduledRuleBehind
        expr: max by (rule) (spoor_scheduled_behind_seconds) > 600
        annotations:
          summary: "A period of {{ $labels.rule }} is {{ $value | humanizeDuration }} overdue"
      - alert: SpoorScheduledRuleNotJudged
        expr: max by (rule) (spoor_scheduled_not_judged) > 0
        for: 15m
        annotations:
          summary: "Periods of {{ $labels.rule }} are not judged; `spoor status` says why"
      - alert: SpoorFirstSeenRuleBehind
        expr: max by (rule) (spoor_first_seen_behind_seconds) > 600
        annotations:
          summary: "The first sightings of {{ $labels.rule }} are {{ $value | humanizeDuration }} behind; `spoor status` says why"
      - alert: SpoorSourceSilent
        expr: time() - max by (source) (spoor_last_file_timestamp_seconds) > 3600
        annotations:
          summary: "{{ $labels.source }} has had no new file for {{ $value | humanizeDuration }}"
      - alert: SpoorFailedFiles
        expr: max by (source) (spoor_files_failed) > 0
        annotations:
          summary: "{{ $value }} files of {{ $labels.source }} cannot be read, so its answers are partial"
      - alert: SpoorMergeDebt
        expr: max(spoor_merge_debt_segments) > 2000
        for: 30m
        annotations:
          summary: "Merging is behind, and every hunt pays a request for each extra segment"
      # It is silent until the first backup. Lower it to a few times your own interval.
      - alert: SpoorBackupOverdue
        expr: time() - max(spoor_backup_timestamp_seconds) > 26 * 3600
        annotations:
          summary: "The last whole backup is {{ $value | humanizeDuration }} old"
      - alert: SpoorDown
        expr: absent(spoor_nodes)
        for: 2m
        annotations:
          summary: "No Spoor node answers"
