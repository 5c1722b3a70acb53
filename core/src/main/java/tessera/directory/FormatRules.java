package tessera.directory;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.app.Rejection;
import tessera.base.Formats;
import tessera.base.ServerId;

/**
 * The rules for the cluster's active format. Registrations and finalizations are in one order, so
 * either an old build registers first and the finalization is rejected, or the other way round.
 */
record FormatRules(Directory directory) {
  private static final int MAX_SERVERS_NAMED = 8;

  Optional<Rejection> objectionTo(ServerEntry server) {
    // A log of format 10 is replayed with registrations that name no build.
    return Math.max(server.newestFormat(), Formats.FIRST_VERSIONED) < directory.format()
        ? ChangeRejection.CONFLICT.because("that build lacks format " + directory.format())
        : Optional.empty();
  }

  Optional<Rejection> finalizeFormat(int format) {
    Optional<String> obstacle = format > directory.format() ? obstacleTo(format) : Optional.empty();
    return obstacle.flatMap(ChangeRejection.CONFLICT::because).or(() -> raiseTo(format));
  }

  Optional<Rejection> raiseTo(int format) {
    if (format <= directory.format()) {
      return ChangeRejection.STALE.because("that format is active");
    }
    directory.setFormat(format);
    return Optional.empty();
  }

  private Optional<String> obstacleTo(int format) {
    Stream<ServerId> old =
        directory.positions().stream()
            .filter(it -> directory.isListed(it) && it.server().newestFormat() < format)
            .map(FleetPosition::id);
    List<ServerId> lacking = Stream.concat(old, directory.unregisteredSeeds()).toList();
    return lacking.isEmpty()
        ? directory.whyIncomplete()
        : Optional.of(
            "%d servers, such as %s, have a build without format %d: upgrade or remove them"
                .formatted(
                    lacking.size(), lacking.stream().limit(MAX_SERVERS_NAMED).toList(), format));
  }
}
