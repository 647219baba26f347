name: corvid-transfers
address_format: lowercase
rollback_on_reorg: false
full_batch_size: ${BATCH_EVENTS}
chains:
  - id: ${CHAIN_ID}
    start_block: 0
    end_block: ${LAST_BLOCK}
    max_reorg_depth: 0
    rpc:
      url: ${RPC_URL}
      for: sync
      initial_block_interval: ${REQUEST_BLOCKS}
      interval_ceiling: ${REQUEST_BLOCKS}
    contracts:
      - name: Token
        events:
          - event: Transfer(address indexed from, address indexed to, uint256 value)
