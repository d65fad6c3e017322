#!/usr/bin/env bash
# A payout of 1,200 rows with no ref column, whose receivers have unequal rows, can no longer be drafted for co-signers.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people=600; control && people=100
python3 -c 'import sys
print("to,amount,memo")
for i in range(int(sys.argv[1])):
    to = sys.argv[2 + i % (len(sys.argv) - 2)]
    print(f"{to},20.00,salary {i}\n{to},2.00,expenses {i}")' $people $(for i in $(seq 30 59); do addr dev:$i; done) >may.csv
q send --csv may.csv --ref may --from firm --order may.order || broken "a payout that e266838b drafts is refused"
holds "it is drafted"
