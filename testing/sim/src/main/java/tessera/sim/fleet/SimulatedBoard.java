package tessera.sim.fleet;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tessera.app.StateHash;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.ReferenceHistory;
import tessera.sim.check.Tag;
import tessera.sim.world.ObservedReplica;

/** A test's handle on one board, which can inspect its replicas on all servers. */
public final class SimulatedBoard {
  /** What one server has of the board at this moment. */
  public final class OnServer {
    private final ObservedReplica replica;

    private OnServer(ObservedReplica replica) {
      this.replica = replica;
    }

    /** The edits that make up its state, whether they came one by one or in a snapshot. */
    public List<Tag> appliedEdits() {
      return fleet.reference().edits(name, replica.seq());
    }

    public long seq() {
      return replica.seq();
    }

    public StateHash stateHash() {
      return replica.stateHash();
    }

    public Group.Status status() {
      return replica.group().status();
    }

    public View view() {
      return replica.group().view();
    }

    public ObservedReplica replica() {
      return replica;
    }
  }

  /** One board's share of an edit. */
  public record Part(SimulatedBoard board, List<String> ops) {}

  private static final GroupId DIRECTORY = new GroupId(0);

  private final SimulatedFleet fleet;
  private final String name;
  private final Supplier<Optional<GroupId>> group;
  private final Supplier<List<ServerId>> roster;
  private final Supplier<Submission> creation;

  private SimulatedBoard(
      SimulatedFleet fleet,
      String name,
      Supplier<Optional<GroupId>> group,
      Supplier<List<ServerId>> roster,
      Supplier<Submission> creation) {
    this.fleet = fleet;
    this.name = name;
    this.group = group;
    this.roster = roster;
    this.creation = creation;
  }

  static SimulatedBoard named(SimulatedFleet fleet, String name, Submission creation) {
    ReferenceHistory reference = fleet.reference();
    return new SimulatedBoard(
        fleet,
        name,
        () -> reference.group(name),
        () -> reference.roster(name).map(Roster::servers).orElse(List.of()),
        () -> creation);
  }

  static SimulatedBoard directory(SimulatedFleet fleet, List<ServerId> seeds) {
    return new SimulatedBoard(
        fleet,
        "the directory",
        () -> Optional.of(DIRECTORY),
        () -> fleet.reference().roster(DIRECTORY).map(Roster::servers).orElse(seeds),
        fleet::requestInit);
  }

  public String name() {
    return name;
  }

  /** Its share of an edit, made of {@link Ops}. One without any collides with no other edit. */
  public Part part(String... ops) {
    return new Part(this, List.of(ops));
  }

  /** Returns the edits that the most advanced replica ever applied. */
  public List<Tag> appliedEdits() {
    return fleet.reference().edits(name);
  }

  /** Returns the request that creates the board. */
  public Submission creation() {
    return creation.get();
  }

  public boolean isCreated() {
    return creation().isCreated();
  }

  public boolean isDeleted() {
    return !equals(fleet.directory()) && !fleet.boards().contains(this);
  }

  /**
   * Returns the board's group, if it has one. Until the board is created, a later founding may
   * replace it.
   */
  public Optional<GroupId> group() {
    return group.get();
  }

  /** The hosts of its replicas. Empty until it has a {@link #group}. */
  public List<ServerId> roster() {
    return lanes().stream().map(ServerId::host).toList();
  }

  /** Its roster as the group knows it, with the lane on each host. */
  public List<ServerId> lanes() {
    return roster.get();
  }

  /** Returns the epoch of its {@link #roster}. */
  public long epoch() {
    return group().flatMap(fleet.reference()::roster).map(Roster::epoch).orElse(0L);
  }

  /** Returns the highest {@code seq} that any replica has ever reached. */
  public long seq() {
    return fleet.reference().seq(name);
  }

  /** Fails unless the server is up and {@link #isOn} it. */
  public OnServer on(ServerId server) {
    return new OnServer(
        replicaOn(server)
            .orElseThrow(() -> new IllegalStateException(name + " is not on " + server)));
  }

  /** A server with an empty disk has no replica until a peer tells it of the group. */
  public boolean isOn(ServerId server) {
    return replicaOn(server).isPresent();
  }

  /** The replicas on servers that are up. */
  public List<ObservedReplica> replicas() {
    return roster().stream().flatMap(server -> replicaOn(server).stream()).toList();
  }

  /** Whether these servers all work in one view that holds exactly them. */
  public boolean hasView(ServerId... members) {
    Set<ServerId> expected = Set.of(members);
    return Arrays.stream(members)
        .allMatch(
            server ->
                isOn(server)
                    && on(server).status() == Group.Status.MEMBER
                    && on(server).view().equals(on(members[0]).view())
                    && on(server).view().members().stream()
                        .map(Member::server)
                        .map(ServerId::host)
                        .collect(Collectors.toSet())
                        .equals(expected));
  }

  /** Who holds the token, according to the working member with the latest view. */
  public Optional<ServerId> sequencer() {
    return replicas().stream()
        .map(ObservedReplica::group)
        .filter(replica -> replica.status() == Group.Status.MEMBER)
        .max(Comparator.comparingLong(replica -> replica.view().number()))
        .map(Group::sequencer)
        .map(ServerId::host);
  }

  public boolean hasSequencer(ServerId server) {
    return sequencer().equals(Optional.of(server))
        && isOn(server)
        && on(server).replica().copy().server().equals(on(server).replica().group().sequencer());
  }

  /** Makes each replica apply the safe edits that it has deferred, as any request to it would. */
  public void deliverDeferred() {
    replicas().forEach(replica -> replica.group().deliverDeferred());
  }

  /** Whether the whole roster works in one view. */
  public boolean isInOneView() {
    return !roster().isEmpty() && hasView(roster().toArray(ServerId[]::new));
  }

  /** Whether the whole roster works in one view, with the same {@code seq} and hash. */
  public boolean isCaughtUp() {
    return isInOneView()
        && !isTampered()
        && replicas().stream()
                .map(replica -> List.of(replica.seq(), replica.stateHash()))
                .distinct()
                .count()
            == 1;
  }

  boolean isTampered() {
    return replicas().stream().anyMatch(ObservedReplica::isTampered);
  }

  public String describeReplicas() {
    var lines = new StringBuilder("its roster is " + roster());
    for (ObservedReplica replica : replicas()) {
      Group local = replica.group();
      lines.append(
          String.format(
              Locale.ROOT,
              "%n  %s is %s at seq %d%s in view %d %s, sequencer %s, waiting for %s",
              replica.copy(),
              local.status(),
              replica.seq(),
              replica.isTampered() ? " (tampered with)" : "",
              local.view().number(),
              local.view().members(),
              local.sequencer(),
              local.waitingFor()));
    }
    return lines.toString();
  }

  private Optional<ObservedReplica> replicaOn(ServerId server) {
    return group().flatMap(fleet.server(server)::replica);
  }

  @Override
  public String toString() {
    return name;
  }
}
