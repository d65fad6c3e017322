# An hour of a country

**The question.** With 200 million accounts and 30,000 transfers a second, does memory stay flat for an hour, do signers come back in time, and does one get there on 100 Mbit/s?
[A run on 32 cores](snapshots-of-a-country.md#measured) could not tell: five nodes' snapshots, two buckets and the load's history take over 120 GB of disk, and it had 45.
The least that answers it is two signers, a producer, two keepers and the load, on 8 cores each, and two buckets on 2.
A cut of all power would spoil the hour, so a second network of six such machines plays that for a quarter of an hour, after timing the founding.
