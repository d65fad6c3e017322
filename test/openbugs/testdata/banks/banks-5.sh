#!/usr/bin/env bash
# On a network whose one currency has no name, a dry run in an outage still shows no count or total.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
start_devnet --signers 4 --producers 1 --accounts 300 --block-interval 500ms
export QUILLWAY_HOME=$scratch/wallet
cd "$scratch" && people ana
echo "$(q keys show ana),7341" >pay.csv
q send ana 5 --from dev:1 >/dev/null || no_scene "nothing is paid"
control || kill -STOP $(net "' '.join(str(n['pid']) for n in nodes if n['name'].startswith('${DOWN:-gateway}'))")
sleep 5
q send --csv pay.csv --from dev:1 --ref friday --dry-run --timeout 40s >out 2>&1; cat out
grep -q 7341 out || broken "the dry run waited out its whole timeout, and showed no total"
holds "the total was shown"
