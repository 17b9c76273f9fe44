# Rehearsing the fleet on twelve machines

## The questions

They were written down before the machines were borrowed. One machine cannot answer them, since its packets are
loopback's, its disks cannot lose power, and 120 nodes saturate its cores while they make their ranges.

1. What does a command cost with real packets, TLS, eight peers, and two nodes on four cores? Would longer rounds help?
2. Do two nodes of 900 million rows fit on one disk, how fast do they load, and how soon is a dead one rebuilt?
3. Is any answer wrong after real losses of power?
4. What do 2 ms between zones cost?
5. So how few machines does the whole of Larchmont need, and for how long?

A second borrowing asked why the loaders of 120 nodes had failed, and whether that explains the rows that were then missing.
