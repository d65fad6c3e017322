#!/usr/bin/env bash
# Two paid payouts that are joined in one file, under the name of one, pay the other again.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene
people ana bo
for p in ana bo; do echo "$(q keys show $p),10.00,January" >$p.csv; q send --csv $p.csv --from firm --ref $p || no_scene "no payout"; done
control || cat bo.csv >>ana.csv
q send --csv ana.csv --from firm --ref ana
(($(cents bo) == 1000)) || broken "Bo has $(cents bo) for one row of 1000"
holds "Bo was paid once"
