import { indexer } from "envio";

// One insert for each transfer, with no balances and no block times: the least work that an indexer can be given.
indexer.onEvent(
  { contract: "Token", event: "Transfer", wildcard: true, fields: { block: [] } },
  async ({ event, context }): Promise<void> => {
    context.Transfer.set({
      id: `${event.block.number}-${event.logIndex}`,
      block: event.block.number,
      token: event.srcAddress,
      sender: event.params.from,
      recipient: event.params.to,
      amount: event.params.value,
    });
  },
);
