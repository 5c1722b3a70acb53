# Part of ./tessera: chooses the JVM's options for this machine, and adds them to the array `options`.
# shellcheck shell=bash disable=SC2154

# Sets cores and memory_bytes. A container may see much more of both than it may use, and Java
# before 25 can miss that on recent kernels, so limit_options then has the options that tell it.
measure_machine() {
  local limit
  limit_options=()
  cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  memory_bytes=$(($(getconf _PHYS_PAGES 2>/dev/null || echo 1) * $(getconf PAGESIZE)))
  if [[ $(cat /sys/fs/cgroup/cpu.max 2>/dev/null) =~ ^([0-9]+)\ ([0-9]+)$ ]]; then
    limit=$(((BASH_REMATCH[1] + BASH_REMATCH[2] - 1) / BASH_REMATCH[2]))
    if ((limit < cores)); then cores=$limit limit_options+=(-XX:ActiveProcessorCount="$limit"); fi
  fi
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit < memory_bytes)); then
    memory_bytes=$limit limit_options+=(-XX:MaxRAM="$limit")
  fi
}

set_common_options() {
  options=(
    --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED # Agrona
    --add-exports=java.base/sun.nio.ch=ALL-UNNAMED      # the error queue of the peers' socket
    --enable-native-access=ALL-UNNAMED                  # Netty's epoll
    -Xlog:disable -Xlog:all=warning:stderr              # stdout belongs to the command
    -XX:+ExitOnOutOfMemoryError
    -Dtessera.launcher="$root/tessera"
    -Dtessera.page="$builds/page"
  )
  if ((java_version < 25)); then options+=(${limit_options[@]+"${limit_options[@]}"}); fi
  if ((java_version >= 23)); then options+=(--sun-misc-unsafe-memory-access=allow); fi
}

# For the programs that carry load.
add_load_options() {
  # A branch that was never taken is compiled all the same. Or else a failure, which takes many such,
  # would throw compiled code away just when there is a backlog to clear. See journal/experiments/collector.md.
  options+=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0)
  if ((java_version >= 25)); then options+=(-XX:+UseCompactObjectHeaders); fi
}

add_generator_options() {
  local heap=4g collectors=2
  # Java clients make far more garbage than lean planners. A collector that falls behind stops them all.
  if [[ $* =~ -near-limit|-at-peak|leanPercent=0 ]]; then heap=12g collectors=4; fi
  add_load_options
  # Its own stalls would count as waits: those of a collector, and of touching fresh memory.
  options+=(-XX:+UseZGC -XX:-ZUncommit -XX:+AlwaysPreTouch -XX:InitialRAMPercentage=30
    -XX:MaxRAMPercentage=30 -XX:ErgoHeapSizeLimit="$heap" -XX:+PerfDisableSharedMem)
  # Beside local servers these threads may get one core. The JVM would start as many as suit the machine.
  if ((cores > 8)); then options+=(-XX:ConcGCThreads="$collectors" -XX:CICompilerCount=4); fi
}

# Prints the option for a first heap of $1 thousandths of the memory, but of no more than 2 GiB. A
# larger one would only fill with old garbage.
initial_heap() {
  local most=$(((1000 << 31) / memory_bytes))
  local share=$(($1 < most ? $1 : most))
  echo "-XX:InitialRAMPercentage=$((share / 10)).$((share % 10))"
}

# Thousands of boards take turns, so nearly every edit misses the caches and the TLB.
add_huge_pages() {
  if grep -qs '\[madvise]\|\[always]' /sys/kernel/mm/transparent_hugepage/enabled; then
    options+=(-XX:+UseTransparentHugePages)
  fi
}

# Prints as large a part of the memory as the listed cores are of the machine's.
memory_beside() {
  echo $((memory_bytes * $(taskset -c "$1" nproc 2>/dev/null || echo 0) / $(getconf _NPROCESSORS_ONLN)))
}

# journal/experiments/collector.md, default-settings.md and sharing-cores.md have the reasons.
add_server_options() {
  local cpus=${TESSERA_CPUS:-} has_own_cores=false
  if [[ " $* " =~ \ --cpus[=\ ]([^ ]+) ]]; then cpus=${BASH_REMATCH[1]}; fi
  if [[ -n $cpus ]]; then has_own_cores=true; fi
  add_load_options
  options+=(-XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=4g
    -XX:ParallelGCThreads=$((cores < 8 ? cores : 8)) # since many servers may share a machine
    -XX:+PerfDisableSharedMem                        # or a stalled disk could stall a collection
    -Dio.netty.leakDetection.level=disabled)
  # A failover takes paths that throw compiled code away, and smaller methods come back sooner.
  # The JVM's own limits (325, 2500 and 15) save about a tenth of the lanes' user time, but double the
  # compiling and slow the first seconds of load. Give them in TESSERA_JAVA_OPTS only to a trained
  # server with cores to spare. See journal/experiments/last-trims.md.
  options+=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9)
  # New classes and compiled code would start a collection just as a failure takes new paths, and the
  # serial collector stops the server for it. A code cache that is nine tenths full is still swept.
  options+=(-XX:MetaspaceSize=256m)
  if ((java_version >= 20)); then options+=(-XX:SweeperThreshold=100); fi
  if ((cores == 1)) && [[ $OSTYPE == linux* ]]; then
    # The serial collector stops the server to grow the heap.
    options+=(-XX:InitialRAMPercentage=25)
    [[ ${TESSERA_JAVA_OPTS:-} =~ -Xm[xn] ]] || options+=(-XX:MaxNewSize=340m)
    add_huge_pages
  elif $has_own_cores; then
    # G1 grows a small heap only until its pauses take 1% of the time, which still decides the p99.
    options+=("$(initial_heap 250)")
    add_huge_pages
  else
    # No huge pages: the first touch of one can take 30 ms, and a thread that shares a core then
    # waits for many times as long. They would save 14 to 18% of a lane's time, so give --cpus to a
    # server that has its cores to itself. See journal/experiments/default-settings.md.
    options+=("$(initial_heap 15)" -XX:MinHeapSize=128m)
    # The JVM would compile with 15 threads on 32 cores, and the gateway would wait for them all.
    if ((cores > 4)); then options+=(-XX:CICompilerCount=3); fi
  fi
  if [[ ! ${TESSERA_JAVA_OPTS:-} =~ \+Use[A-Za-z0-9]+GC ]] && ((cores > 1)); then
    # An edit leaves little behind, so a larger young generation makes pauses take less time in all.
    # What survives one collection survives the next too, and so is copied only once.
    options+=(-XX:+UseG1GC -XX:MaxGCPauseMillis=50 -XX:GCTimeRatio=24 -XX:MaxTenuringThreshold=0)
    if [[ ! ${TESSERA_JAVA_OPTS:-} =~ -Xm[xn] ]]; then
      options+=(-XX:MaxNewSize=640m)
      # After one long pause G1 would shrink it, and pause three times as often for nearly as long.
      # On shared cores it must shrink, or a pause could last until peers suspect the server.
      if $has_own_cores && ((memory_bytes >= 7 << 30)); then options+=(-XX:NewSize=640m); fi
      # The first touch of a page can take milliseconds, within a pause too. So a server that has the
      # memory touches its heap at the start. A larger young generation lengthens a pause but little.
      if $has_own_cores && (($(memory_beside "$cpus") >= 7 << 30)); then
        options+=(-Xms2304m -XX:+AlwaysPreTouch -XX:NewSize=1g -XX:MaxNewSize=1g)
      fi
    fi
    # An edit changes one reference here and one there, and a pause scans the card around each.
    if $has_own_cores && ((java_version >= 18)); then options+=(-XX:GCCardSizeInBytes=128); fi
  fi
}
