#!/bin/bash
# One round of the trials on a quiet machine with 32 cores. Each call takes the next rates.
here=$(cd "$(dirname "$0")" && pwd); export PYTHONPATH=$here/..:$here QUILLPATH_BIN=$PWD/target/quick/quillpath
round=$(cat round 2>/dev/null || echo 0); echo $((round + 1)) > round
new=("700 1700" "850 2400" "1000 2800" "1200 3500" "1400 4200" "2000 5000")
two=("1000 2500" "1250 3400" "1500 4000" "1800 4600" "2100 5200" "2900 6000")
apart() { cores=$1; shift; taskset -c "$cores" unshare -n sh -c 'ip link set lo up; exec timeout 62 "$@"' - "$@" 2>&1 | tail -2 | tr -s ' ' | cut -c1-150; }
apart 0-4 python3 "$here/steps.py" new ${new[2 * round]} > a.out &
apart 5-9 python3 "$here/steps.py" new ${new[2 * round + 1]} > b.out &
apart 10-14 python3 "$here/steps.py" http2 ${two[2 * round]} > c.out &
apart 15-19 python3 "$here/steps.py" http2 ${two[2 * round + 1]} > d.out &
export QUILLPATH_BIN=$here/../../target/quick/quillpath
beats=(1 1000 2000 1 1000)
for at in 0 1 2; do
    TRIAL_BEAT_US=${beats[round + at]} apart $((20 + 4 * at))-$((23 + 4 * at)) python3 "$here/naps.py" 180 400 > n$at.out &
done
wait; cat a.out b.out c.out d.out n?.out
