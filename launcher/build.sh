# Part of ./tessera: builds the jars and the planners' page from a checkout's sources.
# shellcheck shell=bash disable=SC2154

# These work in the current folder.
sources() { find pom.xml .mvn {.,apps,groups,testing}/*/{pom.xml,src/main} -type f -print0 | LC_ALL=C sort -z; }
page_sources() {
  find web/*.json web/.npmrc web/client/{package.json,src} web/board/{*.json,*.ts,*.html,public,src} \
    -type f -print0 | LC_ALL=C sort -z
}
hash_of() {
  local sum=(sha256sum) hash
  have sha256sum || sum=(shasum -a 256)
  hash=$("$1" | xargs -0 "${sum[@]}" | "${sum[@]}")
  echo "${hash:0:16}"
}

# Compiles a copy of the sources, so that it can run beside a developer's own Maven.
compile() (
  [[ -f $root/$module/pom.xml ]] || die "this version has no module '$module'"
  have mvn || die "building needs Maven 3.8 or later, and there is no mvn on the PATH"
  find_java javac || die "building needs a JDK 17 or later; install one, or set JAVA_HOME"
  if [[ ! -x ${JAVA_HOME:-}/bin/javac ]] && ! have javac; then export JAVA_HOME=$java_home; fi
  echo "tessera: building $module (only after a change; the first time downloads libraries)" >&2
  work=$(mktemp -d "$builds/work.XXXXXX")
  trap 'rm -rf "$work"' EXIT
  (cd "$root" && sources | tar -cf - --null -T -) | tar -xmf - -C "$work"
  cd "$work"
  [[ $name-$(hash_of sources) == "${build##*/}" ]] || die "the sources are changing; try again"
  if ! mvn -B -ntp -q -Dquick -Dmaven.test.skip -DincludeScope=runtime -pl "$module" -am \
    package org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
    </dev/null >maven.log 2>&1; then
    cat maven.log >&2
    die "the build failed"
  fi
  jars=$module/target/dependency
  mv "$module"/target/*.jar "$jars"
  rm -f "$jars"/*-tests.jar
  touch "$jars/in-use"
  [[ -d $build ]] || mv "$jars" "$build"
)

# A running JVM holds its build's in-use lock. A young build may be about to be locked.
remove_unused_builds() {
  local old
  rm -rf "$builds"/work.* # left by builds that were killed
  for old in "$builds/$name"-*; do
    if [[ $old != "$build" && -n $(find "$old/in-use" -mmin +10) ]]; then
      flock -n "$old/in-use" rm -rf "$old" || true
    fi
  done
}

# Only `dev`, `build` and `release` come here. A server takes the last page built, if any, and never needs npm.
build_page() (
  page=page-$(cd "$root" && hash_of page_sources)
  if [[ ! -d $builds/$page ]]; then
    have npm || die "building the planners' page needs Node 20 and npm, and there is no npm on the PATH"
    echo "tessera: building the page (only after a change; the first time downloads libraries)" >&2
    work=$(mktemp -d "$builds/page.XXXXXX")
    trap 'rm -rf "$work"' EXIT
    cd "$root/web" || exit
    # The libraries are installed again only when the lock file is newer than they are.
    if ! {
      [[ node_modules/.package-lock.json -nt package-lock.json ]] ||
        npm ci --include=dev --prefer-offline --fetch-retries=1 &&
        npm run build --workspace board -- --outDir "$work/page"
    } </dev/null >"$work/npm.log" 2>&1; then
      cat "$work/npm.log" >&2
      die "npm could not build the page"
    fi
    rm -rf "$builds"/page-* # A running server has read its page already.
    mv "$work/page" "$builds/$page"
  fi
  ln -sfn "$page" "$builds/page"
)
locked() { if have flock; then { flock 7; "$@"; } 7>"$builds/npm.lock"; else "$@"; fi; }
