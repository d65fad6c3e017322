source "$here/net.sh"
nodes="base s1 p1 g1" approvers=s1 QUILLWAY_GATEWAYS=http://127.0.0.1:8001; export QUILLWAY_HOME=$work/wallet QUILLWAY_BASE=$base_url
found --currency USD,decimals=2,min-fee=0.01,reserve=0.10,freezer=treasury${CLOSED:-} --amounts smallest; start_all
python3 "$here/noposts.py" 9001 $QUILLWAY_GATEWAYS 2>/dev/null & sleep 1
lossy=(--gateways http://127.0.0.1:9001 --timeout 2s)
wages() { printf 'to,amount,ref\n%s,50.00,%s-alice\n%s,10.00,%s-bob\n' $("$q" keys show alice) $1 $("$q" keys show bob) $1 >$1.csv; }
t() { echo "--- $*"; local s=$SECONDS; timeout 60 "$q" "$@" 2>&1 | cut -c1-420; echo "=> ${PIPESTATUS[0]} in $((SECONDS-s))s; alice $(balance alice) bob $(balance bob)"; }
