# What a store does before and between questions

## Greetings

Every store greeted every other each 15 s, so that a look-up which calls a hundred of them finds its connections open. That made 779 sockets each among 192 stores.

| A node greets | An idle store's sockets among 9 stores, and 27 | Its packets a second |
|---|---|---|
| Always | 62, 123 | 29, 44 |
| If it has made any call since the last greeting | 52, 100 | 31, 46 |
| **If it has made as many calls as there are stores** | 27, 18 | 20, 19 |

These are medians, 160 s after the start. The second rule looked sufficient, but stores read the new emitters from one another at each checkpoint, and one such call set off all greetings.
Under the third, greetings are at most two thirds of a node's calls. The first wide look-up after a quiet minute pays for its handshakes, which was not timed.

The ledger's members still hear every node's heartbeats and feed its mirror: each had 60 to 110 sockets among 9 stores, and 110 to 270 among 27.

## Sizes at the start

A store read the size of every file twice before it was ready: to open its folder, and in collection's first sweep. Once took 22 s at 290,000 segments.
The first only gave a total, which the ledger has. The second finds absent copies, for which names are enough, and cut ones, which any read would refuse.
So with over 2,048 copies the first sweep reads names, and a second one reads the sizes while the store serves. The gain was not timed on a cold disk.
