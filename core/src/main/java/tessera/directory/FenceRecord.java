package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;

/**
 * The servers of other directories that this one must not serve beside. It is part of the header,
 * so every excerpt has it, and a server is fenced even if it never meets them itself.
 *
 * @param cluster the id under which they were met. A directory that is recovered starts afresh
 * @param lifts how often servers were struck off. A report from before that is out of date
 * @param waivers the latest last. It is left out while there are none, as before format 14
 */
public record FenceRecord(
    long cluster,
    int lifts,
    List<Standing> rivals,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Waiver> waivers) {
  /** An operator has given up what this server had confirmed in that cluster until this time. */
  public record Waiver(ServerId server, long cluster, long wallMillis) {}

  /** A server whose waiver has been dropped fences again if its old disk returns. */
  private static final int MAX_WAIVERS = 32;

  /** Any one of them fences, and the others are recorded as these are struck off. */
  public static final int MAX_RIVALS = 32;

  public FenceRecord {
    rivals = List.copyOf(rivals);
    waivers = waivers == null ? null : List.copyOf(waivers);
  }

  public FenceRecord(long cluster, int lifts, List<Standing> rivals) {
    this(cluster, lifts, rivals, null);
  }

  public Optional<Waiver> waiverOf(Standing rival) {
    return Stream.ofNullable(waivers)
        .flatMap(List::stream)
        .filter(it -> it.server().sameHost(rival.server()) && it.cluster() == rival.cluster().id())
        .reduce((earlier, later) -> later);
  }

  FenceRecord after(DirectoryChange.Waive change) {
    List<Waiver> all =
        Stream.concat(Stream.ofNullable(waivers).flatMap(List::stream), change.waivers().stream())
            .distinct()
            .toList();
    return new FenceRecord(
        cluster, lifts, rivals, all.subList(Math.max(0, all.size() - MAX_WAIVERS), all.size()));
  }

  public boolean covers(Standing rival) {
    return rivals.stream().anyMatch(known -> known.covers(rival));
  }

  /** Returns the record with the rival, unless that changes nothing or there is no room. */
  public Optional<FenceRecord> with(Standing rival) {
    var next = new ArrayList<>(rivals);
    next.removeIf(known -> known.address().equals(rival.address()));
    next.add(rivals.stream().reduce(rival, Standing::after));
    return covers(rival) || next.size() > MAX_RIVALS
        ? Optional.empty()
        : Optional.of(new FenceRecord(cluster, lifts, next, waivers));
  }

  /** Strikes off the servers that a restored cluster has given way to. */
  FenceRecord withOnlyKinOf(ClusterId own) {
    return new FenceRecord(
        cluster,
        lifts + 1,
        rivals.stream().filter(it -> own.isKinOf(it.cluster())).toList(),
        waivers);
  }

  Optional<FenceRecord> after(DirectoryChange.RecordFence change) {
    return change.cluster() == cluster && change.lifts() == lifts
        ? with(change.rival())
        : Optional.empty();
  }

  Optional<FenceRecord> after(DirectoryChange.LiftFence change) {
    List<Address> gone = change.addresses();
    List<Standing> left = rivals.stream().filter(it -> !gone.contains(it.address())).toList();
    return change.cluster() == cluster && change.lifts() == lifts && !left.equals(rivals)
        ? Optional.of(new FenceRecord(cluster, lifts + 1, left, waivers))
        : Optional.empty();
  }
}
