"""Runs the next configuration of bench/trial.plan, and prints each mode's medians."""
import os, re, shlex, statistics as st, subprocess, sys
n = int(sys.argv[1]) if len(sys.argv) > 1 else os.path.getsize('../turn') if os.path.exists('../turn') else 0
open('../turn', 'a').write('x')
line = open('bench/trial.plan').read().splitlines()[n]
lanes, gateways, merged, modes, rest = line.split(None, 4)
os.environ.update(TESSERA_LANES=lanes, TESSERA_GATEWAY_THREADS=gateways, TESSERA_JAVA_OPTS=f'-Dmerged={merged} -Dmodes={modes}')
modes = modes.split(',')
calm = 4 * len(modes) + 1
out = subprocess.run(shlex.split(f'./tessera bench --workload capacity --brief --out target/t{n} --set burstAt={calm} --set burstFor={2*calm} --set seconds={3*calm} {rest}'), capture_output=True, text=True)
print((out.stdout + out.stderr)[-1100:], line, sep='\n')
rows = {}
for m in re.finditer(r'(\d+) +(\d+) s of \d+ +([\d,]+) applied +p50 +(\S+) +p99 +(\S+)', open(f'target/t{n}/progress.log').read()):
    at, second, *values = [float(g.replace(',', '')) for g in m.groups()]
    if at % 4 >= 2 and second != calm + 1:
        rows.setdefault((second > calm, modes[int(at // 4 % len(modes))]), []).append(values)
for key, values in sorted(rows.items()):
    print(*key, *[round(st.median(column), 1) for column in zip(*values)], [round(v[0] / 1000) for v in values])
