# Sourced after net.sh: a small network, and an endpoint that writes each webhook to hooks.jsonl.
nodes="base s1 p1 g1" QUILLWAY_GATEWAYS=http://127.0.0.1:8001 hooks=http://127.0.0.1:8099
start_shop() {
  found; start_all
  echo "whsec_$(head -c 32 /dev/urandom | base64)" >secret
  python3 "$here/endpoint.py" 8099 hooks.jsonl &
  within 20 test -e hooks.jsonl || no_scene "the endpoint did not start"
  address=$("$q" keys show alice)
}
list() { echo "$1" | "$q" notify add - --state notify "${@:2}" >>add.log 2>&1; }
unlist() { echo "$1" | "$q" notify remove - --state notify >>add.log 2>&1 || no_scene "remove: $(tail -n 1 add.log)"; }
start_notify() {
  : >notify.log
  "$q" notify --url "$hooks/usual" --secret secret --state notify "$@" 2>>notify.log &
  pid[notify]=$!
  within 60 grep -q watching notify.log || no_scene "notify did not start: $(tail -n 1 notify.log)"
}
pay() { "$q" send "$1" "$2" --from treasury --ref "$RANDOM$RANDOM" >>send.log 2>&1 || no_scene "a payment failed: $(tail -n 1 send.log)"; }
told() { jq -es "any(.[]; .data.entries[0].amount == \"$1\" and (${2:-true}))" hooks.jsonl >/dev/null 2>&1; }
seen() { jq -r '"\(.data.entries[0].amount) for \(.data.ref) at \(.path);"' hooks.jsonl | xargs; }
