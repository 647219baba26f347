# Example Prometheus alerts. Scrape every node's /metrics with a bearer token.
groups:
  - name: ledgerproof
    rules:
      - alert: ConflictingCheckpoints
        expr: max(ledgerproof_conflict) == 1
        labels: { severity: page }
        annotations: { summary: "The chain has signed two histories, and W is frozen." }
      - alert: LedgerConflict
        expr: max(ledgerproof_ledger_conflict) == 1
        labels: { severity: page }
        annotations: { summary: "Disks went back in time, and nothing is answered. See `ledgerproof resolve-conflict --help`." }
      - alert: NoQuorum
        expr: max(ledgerproof_has_quorum) == 0 or absent(ledgerproof_has_quorum)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No node reaches a quorum of the ledger, so nothing is answered." }
      - alert: NodeCutOff
        expr: ledgerproof_has_quorum == 0 and on () max(ledgerproof_has_quorum) == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "This node reaches no quorum of the ledger, though others do." }
      - alert: WaitingForArchive
        expr: max(ledgerproof_archive_wait) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Changes and W wait for the archive. `ledgerproof status` says why." }
      - alert: NodeCannotUseArchive
        expr: ledgerproof_archive_problem == 1 unless on () max(ledgerproof_archive_wait) == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "This node finds the archive slow or unusable, so a start or a new leader may wait." }
      - alert: CertifiedBlocksLost
        expr: min(ledgerproof_lost_blocks) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Blocks below W have no copy that can be read. `ledgerproof gaps` lists them." }
      - alert: WatermarkStalled
        expr: min(ledgerproof_stalled) == 1 unless min(ledgerproof_lost_blocks) > 0 unless max(ledgerproof_archive_wait) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W cannot advance. `ledgerproof status` says why." }
      - alert: WatermarkStill
        expr: max(delta(ledgerproof_watermark_block[10m])) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W has not moved for ten minutes, though a checkpoint is due every 128 s." }
      - alert: LagUnknown
        expr: absent(ledgerproof_lag_blocks)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No endpoint confirms the chain's tip, so the lag is not known." }
      - alert: SourceIsStale
        expr: time() - max(ledgerproof_watermark_time_seconds) > 600 and max(ledgerproof_lag_blocks) <= 64
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W keeps up with the source, yet is over ten minutes old: every endpoint is behind." }
      - alert: UnderReplicated
        expr: min(ledgerproof_under_replicated_files) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Some files have had too few copies for 15 minutes." }
      - alert: HistoryNotArchived
        expr: min(ledgerproof_archive_missing_blocks) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The archive lacks certified blocks, so a restore would need a source for them." }
      - alert: NodeInTrouble
        expr: min(ledgerproof_nodes_down + ledgerproof_node_problems) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A node is down or reports a problem. `ledgerproof status` names it." }
      - alert: SlowHoldings
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(ledgerproof_http_request_seconds_bucket{path="/v1/holdings"}[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The slowest 1% of holdings look-ups take more than 100 ms." }
