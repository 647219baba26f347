# A stream that turned up after a later one was taken for archived

Found by an independent reading, by a model. It was shown on the accounts alone, and not on a cluster.

The query log's accounts remembered only each writer's newest stream, and took every earlier one for whole. A round that most nodes miss can find stream 2 and no trace of stream 1.
When a witness later brought the mark of stream 1, that mark was thrown away. If the stream's holders had lost their disks too, its entries were gone with no loss named.

The accounts now keep the ranges of streams that they have skipped. We also thought of remembering nothing from a round without most voters. That would raise a false alarm
whenever a witness came back with the mark of a stream that such a round had archived.
