# A hot range splits only at a key that two samples agree on

**The problem.** A hot range must split within 5 s at the key that halves its traffic. Ranges are never merged, so
a useless split is for ever: one for a single hot key, for keys that arrive in order, or because everything is busy.

**How hot.** A fixed rate alone would cut a busy cluster into ever more ranges, and a share alone would cut an idle
one. So a range needs both 500 commands a second and a sixteenth of an average node's. A range hovering just under
the line was split 50 s late by one lucky half-second reading; a reading now counts only for 80% of itself unless the
ten-second average agrees.

**Where.** The first design kept a ring of every range's latest keys, one command in 61, and compared two looks at it.
At 500 commands a second that ring spans 15 s, so both looks see the same keys, and keys in order would pass for
spread ones. Now a range keeps keys only once asked, one in 13, and each look empties them. The first sample
suggests a key, and the second must bear it out. Ranges that nobody asks about keep no keys at all.

**Measured.** In the simulator, 1,000 reads a second on one range: split and published after 3.6 s with samples of
0.7 s, which were then shortened to one round. One key, 90% on one key, and ascending keys: no split in 30 s. On six
real nodes, 10,000 commands a second with Zipf 0.99 turned one range into 29, which then spread and stayed; 5,000 a
second on one key split nothing.

**Slack.** Over 60 seeds of that simulation, the split was known to every node after 3.3 to 5.1 s: its halves waited for
the steward's next round to be published, or for another leader's. Published as soon as they exist, they take 2.9 to 4.5 s.

**A miss.** Each halving takes about 2 s, and a range is not moved while it is being tried, so that one range took
some 11 s from its first split to being spread. It is now [cut into several parts at once](sale.md).
