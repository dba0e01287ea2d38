# Hand-offs between a node's threads

## Problem

The baseline spends 14.7 cores on 25,000 calls a second (baseline.md), though a procedure takes 3 to 20 µs. The hot
room needs those cores. Counting the hand-offs gives about 13 wake-ups on each node for each batch of writes, and
four for each read: about 300,000 a second.
