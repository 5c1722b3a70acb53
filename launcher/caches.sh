# Part of ./tessera: makes and finds the two files in which the JVM keeps work from earlier runs.
#
# The class archive takes seconds to make, and shortens a start. The trained cache takes most of a
# minute and needs Java 25. It also tells the compiler which paths a failure takes.
# shellcheck shell=bash disable=SC2154

# An archive is valid only for one Java, and for jars that have not been moved or copied.
class_archive() {
  local key
  key=$({ cat "$java_home/release"; ls -i "$build"/*.jar; } | cksum)
  echo "$build/classes-${key%% *}.jsa"
}

# Notes the classes that a throwaway server on loopback loads, and has the JVM archive them in parsed
# form. That saves about a third of a start. See journal/decisions/quick-restarts.md.
archive_classes() (
  work=$(mktemp -d "$build/training.XXXXXX") || exit
  trap 'rm -rf "$work"' EXIT
  self=(env -i PATH="$PATH" TESSERA_JAVA_HOME="$java_home")
  address=127.0.0.1:$((20000 + RANDOM % 10000))
  (umask 077 && od -An -N24 -tx1 /dev/urandom | tr -d ' \n' >"$work/secret")
  cd "$work" || exit
  : >log
  "${self[@]}" TESSERA_JAVA_OPTS="-XX:DumpLoadedClassList=list -XX:TieredStopAtLevel=1 -Xmx400m" "$root/tessera" server \
    --name training --listen $address --seeds $address --data data --secret-file secret --exit-with $$ </dev/null >log 2>&1 &
  for _ in {1..300}; do
    if grep -q "serves $address" log; then
      "${self[@]}" "$root/tessera" init --secret-file secret --url http://$address </dev/null >/dev/null && : >trained
      break
    fi
    kill -0 $! 2>/dev/null || break
    sleep 0.1
  done
  { kill -9 $! && wait $!; } 2>/dev/null
  dump="-Xshare:dump -XX:SharedClassListFile=list -XX:SharedArchiveFile=classes"
  if ((java_version >= 25)); then
    # This Java can also link lambdas in advance, including those that the training has not reached.
    "$java_home/bin/java" -XX:TieredStopAtLevel=1 -cp "$build/*" tessera.server.training.ClassList \
      "$build"/tessera-*.jar >>list
    dump+=" -XX:+AOTClassLinking"
  fi
  [[ -f trained ]] &&
    "${self[@]}" TESSERA_JAVA_OPTS="$dump" "$root/tessera" server </dev/null >log 2>&1 &&
    sync classes && mv -f classes "$(class_archive)" && exit
  tail -3 log >&2
  exit 1
)

trained_cache() {
  local key
  key=$(cksum <"$java_home/release")
  echo "$build/trained-${key%% *}.aot"
}

# A single core is better off without: it has no time to compile anything twice.
can_use_training() { ((java_version >= 25 && cores > 1)); }

# Asks a JVM whether it takes the trained cache, with the options so far and the user's own. Another
# collector, a huge heap or a jar with another date would rule it out, without a word.
loads_trained_cache() (
  cache=$(trained_cache) own=()
  [[ -f $cache ]] || exit
  set -f
  for option in ${TESSERA_JAVA_OPTS:-}; do [[ $option == -Xlog* ]] || own+=("$option"); done
  "$java_home/bin/java" "${options[@]}" -XX:AOTMode=on -XX:AOTCache="$cache" -cp "$build/*" \
    ${own[@]+"${own[@]}"} -XX:-AlwaysPreTouch -version </dev/null >/dev/null 2>&1
)

add_best_cache() {
  local archive
  if [[ ${TESSERA_JAVA_OPTS:-} == *-XX:AOTMode=record* ]]; then main=tessera.server.training.RecordedServer; fi
  if [[ -n ${TESSERA_PATCHED_CLASSES:-} || ${TESSERA_JAVA_OPTS:-} == *-XX:AOT[CM]* ]]; then return; fi
  # The trial would start an agent twice, and only the optimising compiler learns from the training.
  if can_use_training && [[ ! ${TESSERA_JAVA_OPTS:-} =~ -(java)?agent|TieredStopAtLevel ]]; then
    if loads_trained_cache; then
      # The compiler may now leave out what the training never saw, until a method first proves that
      # wrong. See journal/decisions/trained-compiler.md.
      options+=(-XX:AOTCache="$(trained_cache)" -XX:PerMethodTrapLimit=1 -XX:PerBytecodeTrapLimit=1)
      return
    fi
    options+=(-Dtessera.untrained=true)
  fi
  archive=$(class_archive)
  if [[ -f $archive ]]; then
    # Some of a user's own options rule the archive out, and the JVM then does without it.
    options+=(-XX:SharedArchiveFile="$archive" '-Xlog:cds*=off:stderr')
  fi
}

# Records one server of a throwaway cluster on loopback, under load and through several failures.
train_if_needed() (
  can_use_training || exit 0
  if have flock; then exec 7<"$build" && flock 7; fi
  unset TESSERA_JAVA_OPTS
  set_common_options
  client=("$java_home/bin/java" "${options[@]}" -XX:TieredStopAtLevel=1 -Xmx400m -cp "$build/*")
  add_server_options
  if loads_trained_cache; then exit 0; fi
  echo "tessera: training the compiler on a small cluster (once; it takes most of a minute)" >&2
  rm -rf "$build"/cluster.* # left by trainings that were killed
  work=$(mktemp -d "$build/cluster.XXXXXX") || exit
  trap 'rm -rf "$work"' EXIT
  cd "$work" || exit
  env -i PATH="$PATH" TESSERA_JAVA_HOME="$java_home" \
    "${client[@]}" tessera.server.training.Training record </dev/null >log 2>&1 &&
    "$java_home/bin/java" "${options[@]}" -XX:AOTMode=create -XX:AOTConfiguration=record -XX:AOTCache=cache \
      -cp "$build/*" </dev/null >log 2>&1 &&
    chmod a+r cache && sync cache && mv -f cache "$(trained_cache)" && exit
  tail -3 log >&2
  exit 1
)
