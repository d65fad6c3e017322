#!/bin/bash
# An account has the funds for one of two payments. The earlier follows its receiver's unfreeze, in one call. The later order takes
# the funds, and the earlier is rejected for good. The control leaves the unfreeze out.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene --money
export POLICY=1:104,105 KEY=104 # the freezer of dollars
wrong=
for lang in go ts; do
  replica $lang ${!lang} pay
  freezer=$($go whoami)
  pay $freezer 1000.00 --from dev:1; sleep 2
  most=$(($(balance $freezer) * 2 / 3))
  { control || echo '{"ref":"unfreeze '$lang'","kind":"unfreeze","to":"20"}'
    echo '{"ref":"first '$lang'","to":"20","amount":'$most',"evenIfFrozen":true}'
    echo '{"ref":"second '$lang'","to":"21","amount":'$most'}'; } | $go send 40 2>/dev/null >results
  jq -r '"\(.ref): \(.status) in \(.height) \(.reason)"' results
  jq -es '.[-2].status == "rejected" and .[-1].status == "confirmed"' results >/dev/null && wrong+=" $lang"
  kill $replica_pid
done
[ -z "$wrong" ] || broken "a later order took the funds of an earlier one, which was rejected for good, by:$wrong"
holds "the earlier order had the first claim"
