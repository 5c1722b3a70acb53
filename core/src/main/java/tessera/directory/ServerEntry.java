package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.base.migration.TrailingFields;

/**
 * A server, as its latest start registered it.
 *
 * @param apps the users' apps that it has loaded, each with its version
 * @param siblings the incarnations of its lanes from 1 on. It is left out for a server with one
 *     lane, so that older data keeps its hash
 * @param build left out if the server has not registered since format 10
 * @param heapBytes left out if the server has not registered in format 12
 */
public record ServerEntry(
    Member member,
    Address address,
    String zone,
    List<String> apps,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> siblings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Build build,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long heapBytes) {
  public ServerEntry {
    siblings = siblings == null || siblings.isEmpty() ? null : List.copyOf(siblings);
    if (siblings != null && siblings.size() >= ServerId.MAX_LANES) {
      throw new IllegalArgumentException("a server has too many lanes");
    }
  }

  public ServerEntry(Member member, Address address, String zone, List<String> apps, Build build) {
    this(member, address, zone, apps, null, build, null);
  }

  public ServerEntry(Member member, Address address, String zone) {
    this(member, address, zone, List.of(), null, null, null);
  }

  public ServerId id() {
    return member.server();
  }

  /** Returns the newest format of the server's build. */
  public int newestFormat() {
    return build == null ? TrailingFields.FORMAT : build.format();
  }

  public int laneCount() {
    return siblings == null ? 1 : 1 + siblings.size();
  }

  public ServerEntry withSiblings(List<Long> incarnations) {
    return new ServerEntry(member, address, zone, apps, incarnations, build, heapBytes);
  }

  public ServerEntry withHeap(@Nullable Long bytes) {
    return new ServerEntry(member, address, zone, apps, siblings, build, bytes);
  }

  /** Returns this entry as it stands for a lane from 1 on. One that is gone has no incarnation. */
  ServerEntry ofLane(ServerId lane) {
    long incarnation =
        siblings != null && lane.lane() < laneCount() ? siblings.get(lane.lane() - 1) : 0;
    return new ServerEntry(
        new Member(lane, incarnation),
        address.withLane(lane.lane()),
        zone,
        apps,
        siblings,
        build,
        heapBytes);
  }
}
