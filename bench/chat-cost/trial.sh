#!/bin/bash
# Times this build, its variants and the release at $1, on 32 cores. Leaves one file for each part in /tmp/out.
T=$PWD/target/quick old=old=$1
export QUILLPATH_BIN=$T/quillpath TOKENS_BENCH=$T/examples/tokens-bench PYTHONPATH=bench
mkdir -p /tmp/out
for it in no-tap short-batches no-moulds; do
    printf '#!/bin/sh\nTRIAL=%s exec %s "$@"\n' $it $QUILLPATH_BIN > /tmp/$it && chmod +x /tmp/$it
done
ulimit -n "$(ulimit -Hn)"
cost() { taskset -c $2 unshare -n sh -c 'ip link set lo up; exec "$@"' - timeout -k 5 -s INT 310 python3 bench/chat-cost/chat_cost.py --seconds 5 "${@:3}" > /tmp/out/$1 2>&1 & }
tokens() { taskset -c $2 timeout -k 5 -s INT 310 python3 bench/tokens/tokens.py "${@:3}" > /tmp/out/$1 2>&1 & }
cost 1 0-6 --only http1 --beside $old no-tap=/tmp/no-tap
cost 2 7-13 --only http2 affinity --beside $old
cost 3 14-17 --only whole --routers 2 --workers 30 --beside $old short=/tmp/short-batches
tokens 4 18-24 --only bridges-http1 bridges-http2 smg --cores 4 --beside $old
tokens 5 25-27 --only stand-ins-{messages,responses,tls} --cores 1 --rate 250 --beside $old
tokens 6 28-31 --only bridges-messages --cores 1 --rate 250 --beside $old no-moulds=/tmp/no-moulds
wait
