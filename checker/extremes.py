"""Events for a profile's `extra_events`: balances below zero and past 256 bits, and deposits that await their ABI."""

import json
import random

from checker.chain import DEPOSIT, PADDING, TRANSFER, TRANSFER_SINGLE

EVENTS = 200
TIP_BLOCKS = 1000
"""How far past history they go on."""


def extreme_events(seed: int, history_blocks: int) -> str:
    chance = random.Random(seed)
    wallets = [PADDING + chance.randbytes(20).hex() for _ in range(4)]
    token = "0x" + chance.randbytes(20).hex()
    lines = []
    for _ in range(EVENTS):
        amount = chance.choice(
            [2**256 - 1, 2**256 - 1, 2 ** chance.choice([53, 63, 64, 127, 128, 255]) + chance.randint(-1, 1), 0]
        )
        topics = [TRANSFER, *chance.choices(wallets, k=2)] if chance.random() < 0.8 else [DEPOSIT, wallets[0]]
        data = f"0x{amount:064x}"
        if topics[0] == TRANSFER and chance.random() < 0.2:
            topics = [TRANSFER_SINGLE, wallets[0], *topics[1:]]
            data = f"0x{chance.choice([0, 9, 10, 2**256 - 1]):064x}{amount:064x}"
        block = chance.randrange(history_blocks + TIP_BLOCKS)
        lines.append(json.dumps({"block": block, "address": token, "topics": topics, "data": data}))
    return "\n".join(lines) + "\n"
