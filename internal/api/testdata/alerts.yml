# Scenes for promtool test rules.
rule_files: [../../../deploy/prometheus-alerts.yml]
tests:
  - name: every kind of save can be slow
    interval: 1m
    input_series:
      - {series: 'depot_request_duration_seconds_bucket{call="put",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="put",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="put",le="+Inf"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete",le="+Inf"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="patch",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="patch",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="patch",le="+Inf"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete_doc",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete_doc",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="delete_doc",le="+Inf"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="batch",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="batch",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="batch",le="+Inf"}', values: '0+60x60'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotSlowSaves",alertstate="firing"}) or vector(0)
        eval_time: 50m
        exp_samples: [{labels: '{}', value: 5}]
  - name: a slow scan is no slow save
    interval: 1m
    input_series:
      - {series: 'depot_request_duration_seconds_bucket{call="scan",le="0.25"}', values: '0x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="scan",le="5"}', values: '0+60x60'}
      - {series: 'depot_request_duration_seconds_bucket{call="scan",le="+Inf"}', values: '0+60x60'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotSlowSaves",alertstate="firing"}) or vector(0)
        eval_time: 50m
        exp_samples: [{labels: '{}', value: 0}]
  - name: a disk fills beside a small store
    interval: 1m
    input_series:
      - {series: 'depot_disk_free_bytes{instance="york"}', values: '6268435456-10000000x600'}
      - {series: 'depot_store_bytes{instance="york"}', values: '200000000+0x600'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotDiskFilling",alertstate="firing"}) or vector(0)
        eval_time: 600m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a large disk is warned of a day ahead
    interval: 1m
    input_series:
      - {series: 'depot_disk_free_bytes{instance="york"}', values: '200000000000-100000000x600'}
      - {series: 'depot_store_bytes{instance="york"}', values: '200000000+0x600'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotDiskFilling",alertstate="firing"}) or vector(0)
        eval_time: 600m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a log that has reached its limit fills nothing
    interval: 1m
    input_series:
      - {series: 'depot_disk_free_bytes{instance="york"}', values: '50000000000-200000000x40 42000000000+0x560'}
      - {series: 'depot_store_bytes{instance="york"}', values: '200000000+0x600'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotDiskFilling",alertstate="firing"}) or vector(0)
        eval_time: 240m
        exp_samples: [{labels: '{}', value: 0}]
  - name: one of three away wakes nobody
    interval: 1m
    input_series:
      - {series: 'up{job="depot",instance="d0"}', values: '0+0x30'}
      - {series: 'up{job="depot",instance="d1"}', values: '1+0x30'}
      - {series: 'up{job="depot",instance="d2"}', values: '1+0x30'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotManyMembersUnreachable",alertstate="firing"}) or vector(0)
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 0}]
  - name: two of three away do
    interval: 1m
    input_series:
      - {series: 'up{job="depot",instance="d0"}', values: '0+0x30'}
      - {series: 'up{job="depot",instance="d1"}', values: '0+0x30'}
      - {series: 'up{job="depot",instance="d2"}', values: '1+0x30'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotManyMembersUnreachable",alertstate="firing"}) or vector(0)
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - name: so does the only member
    interval: 1m
    input_series:
      - {series: 'up{job="depot",instance="d0"}', values: '0+0x30'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DepotManyMembersUnreachable",alertstate="firing"}) or vector(0)
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a member that loses ground is named, and one that is catching up is not
    interval: 1m
    input_series:
      - {series: 'depot_propagation_lag_seconds{job="depot",instance="d0"}', values: '0+50x30'}
      - {series: 'depot_falling_behind{job="depot",instance="d0"}', values: '1+0x30'}
      - {series: 'depot_propagation_lag_seconds{job="depot",instance="d1"}', values: '3000-50x30'}
      - {series: 'depot_falling_behind{job="depot",instance="d1"}', values: '0+0x30'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DepotFallingBehind",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="d0"}', value: 1}]
  - name: an edge whose oldest unsent write grows old is named, and a busy one is not
    interval: 1m
    input_series:
      - {series: 'depot_edge_oldest_unsent_seconds{job="depot",instance="d0",edge="quarry"}', values: '0+60x30'}
      - {series: 'depot_edge_oldest_unsent_seconds{job="depot",instance="d0",edge="siding"}', values: '1+0x30'}
    promql_expr_test:
      - expr: count by (edge) (ALERTS{alertname="DepotEdgeWritesWaiting",alertstate="firing"})
        eval_time: 17m
        exp_samples: [{labels: '{edge="quarry"}', value: 1}]
  - name: an index that stays in trouble is named, and one that is built again is not
    interval: 1m
    input_series:
      - {series: 'depot_indexes_failing{instance="d0"}', values: '1+0x130'}
      - {series: 'depot_index_lag_seconds{instance="d0"}', values: '0+60x130'}
      - {series: 'depot_indexes{instance="d0",state="building"}', values: '1+0x130'}
      - {series: 'depot_indexes_failing{instance="d1"}', values: '0+0x123 1+0x6'}
      - {series: 'depot_index_lag_seconds{instance="d1"}', values: '1+0x130'}
      - {series: 'depot_indexes{instance="d1",state="building"}', values: '0+0x100 1+0x29'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname=~"DepotIndex.*",alertstate="firing"})
        eval_time: 125m
        exp_samples: [{labels: '{instance="d0"}', value: 3}]
