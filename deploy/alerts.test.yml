rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: Ethereum is healthy though W moves only every 20 minutes, and is up to 40 minutes old
    interval: 1m
    input_series:
      - series: 'ledgerproof_has_quorum{chain_id="1"}'
        values: "1x180"
      - series: 'ledgerproof_watermark_allowed_age_seconds{chain_id="1"}'
        values: "3600x180"
      - series: 'ledgerproof_watermark_block{chain_id="1"}'
        values: "63x19 127x19 191x19"
      - series: 'ledgerproof_watermark_time_seconds{chain_id="1"}'
        values: "-1200x19 0x19 1200x19"
      - series: 'ledgerproof_lag_blocks{chain_id="1"}'
        values: "0x18 64 0x18 64 0x19"
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 59m
        exp_samples: []

  - name: One chain's trouble is not hidden by another's health
    interval: 1m
    input_series:
      - series: 'ledgerproof_has_quorum{chain_id="1"}'
        values: "1x180"
      - series: 'ledgerproof_watermark_allowed_age_seconds{chain_id="1"}'
        values: "3600x180"
      - series: 'ledgerproof_watermark_block{chain_id="1"}'
        values: "63+5x180"
      - series: 'ledgerproof_watermark_time_seconds{chain_id="1"}'
        values: "0+60x180"
      - series: 'ledgerproof_lag_blocks{chain_id="1"}'
        values: "0x180"
      - series: 'ledgerproof_has_quorum{chain_id="8453"}'
        values: "1x180"
      - series: 'ledgerproof_watermark_allowed_age_seconds{chain_id="8453"}'
        values: "3600x180"
      - series: 'ledgerproof_watermark_block{chain_id="8453"}'
        values: "63x180"
      - series: 'ledgerproof_watermark_time_seconds{chain_id="8453"}'
        values: "0x180"
      - series: 'ledgerproof_lag_blocks{chain_id="8453"}'
        values: "0x70 640x20"
      - series: 'ledgerproof_has_quorum{chain_id="56"}'
        values: "1x10"
    alert_rule_test:
      - eval_time: 30m
        alertname: NoQuorum
        exp_alerts:
          - exp_labels: { severity: page, chain_id: "56" }
            exp_annotations:
              summary: "No node reaches a quorum of the ledger, so nothing is answered."
      - eval_time: 65m
        alertname: SourceIsStale
        exp_alerts:
          - exp_labels: { severity: page, chain_id: "8453" }
            exp_annotations:
              summary: "W keeps up with the source, yet is older than its chain allows: every endpoint is behind, or finality has stopped."
      - eval_time: 80m
        alertname: WatermarkStill
        exp_alerts:
          - exp_labels: { severity: page, chain_id: "8453" }
            exp_annotations:
              summary: "W has not moved for ten minutes, though a later checkpoint is known."
      - eval_time: 110m
        alertname: LagUnknown
        exp_alerts:
          - exp_labels: { severity: page, chain_id: "8453" }
            exp_annotations:
              summary: "No endpoint confirms the chain's tip, so the lag is not known."
