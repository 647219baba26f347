# Example Prometheus alerts. Scrape every node's /metrics with a bearer token.
# Each rule holds for one chain at a time, so one Prometheus can watch a cluster of each.
# To test them: promtool test rules deploy/alerts.test.yml
groups:
  - name: ledgerproof
    rules:
      - alert: ConflictingCheckpoints
        expr: max by (chain_id) (ledgerproof_conflict) == 1
        labels: { severity: page }
        annotations: { summary: "The chain has signed two histories, and W is frozen." }
      - alert: LedgerConflict
        expr: max by (chain_id) (ledgerproof_ledger_conflict) == 1
        labels: { severity: page }
        annotations: { summary: "Disks went back in time, and nothing is answered. See `ledgerproof resolve-conflict --help`." }
      - alert: NoQuorum
        expr: >
          max by (chain_id) (ledgerproof_has_quorum) == 0
          or (max by (chain_id) (last_over_time(ledgerproof_has_quorum[1d])) unless max by (chain_id) (ledgerproof_has_quorum))
          or absent(ledgerproof_has_quorum)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No node reaches a quorum of the ledger, so nothing is answered." }
      - alert: NodeCutOff
        expr: ledgerproof_has_quorum == 0 and on (chain_id) max by (chain_id) (ledgerproof_has_quorum) == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "This node reaches no quorum of the ledger, though others do." }
      - alert: WaitingForArchive
        expr: max by (chain_id) (ledgerproof_archive_wait) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Changes and W wait for the archive. `ledgerproof status` says why." }
      - alert: NodeCannotUseArchive
        expr: ledgerproof_archive_problem == 1 unless on (chain_id) max by (chain_id) (ledgerproof_archive_wait) == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "This node finds the archive slow or unusable, so a start or a new leader may wait." }
      - alert: CertifiedBlocksLost
        expr: min by (chain_id) (ledgerproof_lost_blocks) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Blocks below W have no copy that can be read. `ledgerproof gaps` lists them." }
      - alert: WatermarkStalled
        expr: >
          min by (chain_id) (ledgerproof_stalled) == 1
          unless min by (chain_id) (ledgerproof_lost_blocks) > 0
          unless max by (chain_id) (ledgerproof_archive_wait) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W cannot advance. `ledgerproof status` says why." }
      - alert: WatermarkStill
        expr: >
          max by (chain_id) (delta(ledgerproof_watermark_block[10m])) == 0
          and min by (chain_id) (ledgerproof_lag_blocks) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W has not moved for ten minutes, though a later checkpoint is known." }
      - alert: LagUnknown
        expr: max by (chain_id) (ledgerproof_has_quorum) == 1 unless max by (chain_id) (ledgerproof_lag_blocks)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No endpoint confirms the chain's tip, so the lag is not known." }
      - alert: SourceIsStale
        expr: >
          time() - max by (chain_id) (ledgerproof_watermark_time_seconds) > max by (chain_id) (ledgerproof_watermark_allowed_age_seconds)
          and max by (chain_id) (ledgerproof_lag_blocks) <= 64
        for: 1m
        labels: { severity: page }
        annotations: { summary: "W keeps up with the source, yet is older than its chain allows: every endpoint is behind, or finality has stopped." }
      - alert: UnderReplicated
        expr: min by (chain_id) (ledgerproof_under_replicated_files) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Some files have had too few copies for 15 minutes." }
      - alert: OnlyInArchive
        expr: min by (chain_id) (ledgerproof_unstored_kinds) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The stores lack copies of the registers or the query log, which nothing can make again." }
      - alert: HistoryNotArchived
        expr: min by (chain_id) (ledgerproof_archive_flaws) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A restore from the archive would fail or lack something. Keep the disks. `ledgerproof status` says why." }
      - alert: NodeInTrouble
        expr: min by (chain_id) (ledgerproof_nodes_down + ledgerproof_node_problems) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A node is down or reports a problem. `ledgerproof status` names it." }
      - alert: SlowHoldings
        expr: >
          histogram_quantile(0.99,
            sum by (chain_id, le) (rate(ledgerproof_http_request_seconds_bucket{path="/v1/holdings"}[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The slowest 1% of holdings look-ups take more than 100 ms." }
