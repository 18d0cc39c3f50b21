# Alert rules for Depot Ledger. They expect every member to be scraped under
# job="depot". docs/monitoring.md gives the reasoning.
#
# Some depot is always away, so one absence wakes nobody. What every member
# would report alike is judged by the median member, and fires once.
groups:
  - name: depot-member
    rules:
      - alert: DepotCriticalCondition
        expr: depot_condition{severity="critical"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}"
          action: Run depot status against it. The condition says what follows and what to do.

      - alert: DepotRefusingWrites
        expr: sum by (instance, code) (rate(depot_request_errors_total{code=~"disk_full|disk_failed|outcome_unknown"}[5m])) > 0
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers writes with {{ $labels.code }}"
          action: Its crews cannot save. Make room on its disk, or replace the disk.

      - alert: DepotDiskDamaged
        expr: increase(depot_damage_found_total[1d]) > 0 or depot_damaged_ranges > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its store"
          action: It repairs that from its peers. Check that depot damage list is empty, and plan to replace its disk.

      - alert: DepotScrubOverdue
        expr: depot_scrub_age_seconds > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read its data through for a week"
          action: Run depot scrub against it. If that never ends, it has no spare time or its disk is failing.

      - alert: DepotIndexFailing
        expr: depot_indexes_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot save or read {{ $value }} of its indexes"
          action: Its queries may be refused. depot status names the indexes, and its log has the error. Check its disk.

      - alert: DepotIndexBehind
        expr: depot_index_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The indexes of {{ $labels.instance }} last had every edit {{ $value | humanizeDuration }} ago"
          action: Its queries are refused. Give it more processor time or a faster disk, or delete an index.

      - alert: DepotIndexNotBuilt
        expr: depot_indexes{state="building"} > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been building an index for two hours"
          action: Run depot status against it. A build stops at damaged records and on a full disk, and is slow with no spare time.

      - alert: DepotUnreachable
        expr: up{job="depot"} == 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not answered a scrape for 12 hours"
          action: Restore its link or its power before the retention limit, or it will need a full resync.

      - alert: DepotCutOffFromPeers
        expr: depot_neighbours == 0 and on (instance) sum by (instance) (depot_members{state!="removed"}) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can be scraped, but has no link to any peer"
          action: Its new edits exist only on its own disk. Check its peer port, its clock and its certificate.

      - alert: DepotEditsNotLeaving
        expr: depot_unsent_seconds > 60 and depot_neighbours > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has links, but its edits reach no other member"
          action: They exist only on its own disk, so do not replace that. Run depot status against it and its neighbours.

      - alert: DepotFallingBehind
        expr: depot_propagation_lag_seconds > 60 and depot_falling_behind == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind, and receives less than the other members write"
          action: Run depot status against it, which says how much line it needs.

      - alert: DepotStillSyncing
        expr: depot_ready == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has answered no call about keys for an hour"
          action: Run depot status against it, and see whether the catch-up is moving.

      - alert: DepotOverloaded
        expr: rate(depot_request_errors_total{code="overloaded"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning clients away"
          action: Find the client that is flooding it, check its disk's latency, or raise --memory.

      - alert: DepotSlowSaves
        expr: histogram_quantile(0.99, rate(depot_request_duration_seconds_bucket{call=~"put|delete|patch|delete_doc|batch"}[10m])) > 0.25
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Saves ({{ $labels.call }}) at {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99"
          action: A save waits for one sync. Check the disk.

      # Writes are refused with 256 MiB left. A fall that has ended is no trend, unless it has left little room.
      - alert: DepotDiskFilling
        expr: >-
          predict_linear(depot_disk_free_bytes[6h], 2 * 86400) < 256 * 2^20
          and (predict_linear(depot_disk_free_bytes[1h], 2 * 86400) < 256 * 2^20 or depot_disk_free_bytes < depot_store_bytes)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within two days"
          action: Add room or lower --log-limit. A full resync needs room for a second copy of the records.

      - alert: DepotCertificateExpiring
        expr: depot_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"
          action: Run depot member renew, and copy the new member.crt to it. It needs no restart.

  - name: depot-cluster
    rules:
      - alert: DepotManyMembersUnreachable
        expr: avg(up{job="depot"}) < 0.8 and (count(up{job="depot"} == 0) > 1 or max(up{job="depot"}) == 0)
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the members answer scrapes"
          action: Look for a fault in the network. Each depot goes on serving its own crews.

      - alert: DepotEditsSpreadSlowly
        expr: quantile(0.5, depot_propagation_lag_seconds) > 5
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Edits take {{ $value | humanizeDuration }} to reach the median member"
          action: Check the members' CPU and uplinks. The figure uses wall clocks, so check those too.

      - alert: DepotTrimmingStalled
        expr: quantile(0.5, depot_watermark_age_seconds) > 3 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Trimming has been waiting for {{ $value | humanizeDuration }}"
          action: depot status names the members that it waits for. Bring them back, or remove those that are gone for good.

      - alert: DepotMemberExpired
        expr: quantile(0.5, depot_members{state="expired"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members are past the retention limit"
          action: Each will resync by itself when it returns, keeping its own edits. Remove those that will not return.

      - alert: DepotSiblingsPilingUp
        expr: sum(rate(depot_read_siblings_count[15m])) - sum(rate(depot_read_siblings_bucket{le=~"256(.0)?"}[15m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Reads keep finding records with more than 256 siblings
          action: Run depot conflicts. Most often some program writes without sending the context that it read.

      - alert: DepotEdgeWritesWaiting
        expr: depot_edge_oldest_unsent_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Edge {{ $labels.edge }} has had the only copy of a write for {{ $value | humanizeDuration }}"
          action: depot edge list says why it waits. Mend the edge's link, or bring back or remove the member that it names.

      - alert: DepotEdgeSilent
        expr: depot_edge_lag_seconds > 86400 and depot_edge_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Edge {{ $labels.edge }} has been silent for {{ $value | humanizeDuration }}, and may hold unsent writes"
          action: Mend its link. If it is gone for good, revoke its token.
