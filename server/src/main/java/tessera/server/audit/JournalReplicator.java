package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.control.survey.AuditCopies;
import tessera.directory.ServerEntry;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * Keeps a copy of each journal that this server holds on two other servers. Every holder does the
 * same, so a lost copy is replaced even if the journal's author is gone. A copy is never deleted,
 * and nothing is sent while the journals and the servers stay the same.
 */
final class JournalReplicator implements Links.Receiver, AuditCopies {
  static final int COPIES = 2;

  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The other servers, as the directory and the failure detector see them.
   *
   * @param isAlone whether this server is all of the directory, as a sole survivor is
   * @param isListedAsDown whether the directory has yet to hear that this server is back
   * @param monitor has the failure detector watch a server, until that is released
   */
  record Fleet(
      Supplier<CopyPlacement> placement,
      Predicate<ServerId> isSuspected,
      BooleanSupplier isAlone,
      BooleanSupplier isAnyDiskFull,
      BooleanSupplier isListedAsDown,
      Consumer<ServerId> monitor,
      Consumer<ServerId> release) {}

  /** Is told how many bytes of this server's own journal are synced. */
  interface Progress {
    /** Durable bytes are on two servers, or on one if the cluster has no other. */
    void onCopied(long durableBytes, long bytesOnOneDisk);
  }

  private final LocalJournals journals;
  private final JournalStore store;
  private final Fleet fleet;
  private final Links links;
  private final Clock clock;
  private final Progress progress;
  private final Clock.Timer timer;
  private final Map<ServerId, JournalPeer> peers = new HashMap<>();

  /** The journals of which one of the chosen servers may lack a part. */
  private final Set<Long> unsettled = new LinkedHashSet<>();

  private final JournalRefill refill;
  private CopyPlacement placement;
  private boolean isOpen;

  JournalReplicator(
      LocalJournals journals,
      JournalStore store,
      Fleet fleet,
      Links links,
      Clock clock,
      Progress progress) {
    this.journals = journals;
    this.store = store;
    this.fleet = fleet;
    this.links = links;
    this.clock = clock;
    this.progress = progress;
    this.timer = clock.timer(this::reviewUnsettled);
    this.placement = fleet.placement().get();
    this.refill = new JournalRefill(fleet, server -> peerOf(server).askForCopiesLeft(), clock);
    links.register(Links.Protocol.AUDIT, this);
    store.onDamage(this::askAgainFor);
    store.onSalvaged(() -> unsettled.addAll(store.journals()));
    store.open(
        () -> {
          isOpen = true;
          unsettled.addAll(store.journals());
        });
    timer.setAfter(REVIEW_NANOS);
  }

  private void askAgainFor(long journal) {
    for (ServerEntry server : placement.candidates()) {
      peerOf(server.id()).send(new JournalMessage.Holds(journal, store.lengthOf(journal)));
    }
  }

  /** Returns whether no second server can be expected to take a record now, though one must. */
  boolean isCutOff() {
    return !placement.candidates().isEmpty()
        && placement.candidates().stream().map(ServerEntry::id).allMatch(fleet.isSuspected())
        && !fleet.isAlone().getAsBoolean();
  }

  /** Returns whether an action may start with its record on one disk, after it has waited. */
  boolean isOneDiskEnoughFor(AdminAction.Minimum minimum) {
    return switch (minimum) {
      case TWO_SERVERS -> false;
      case ONE_DISK_IF_ANY_IS_FULL -> store.isDiskFull() || fleet.isAnyDiskFull().getAsBoolean();
      case ONE_DISK -> true;
    };
  }

  void onOwnJournalChanged() {
    if (placement.candidates().size() < COPIES) {
      updatePlacement(); // The cluster may have been founded since the last review.
    }
    review(journals.own());
  }

  @Override
  public void onSession(Member member) {
    JournalPeer peer = peers.get(member.server());
    if (peer != null) {
      peer.onSession();
      unsettled.addAll(store.journals());
      timer.setWithin(0);
    }
  }

  @Override
  public void onMessage(Member from, int stream, Decoder in) {
    JournalMessage message = JournalMessage.read(in);
    JournalPeer peer = peerOf(from.server());
    if (message.journal() == JournalMessage.COPIES_LEFT) {
      onCopiesLeft(from.server(), message);
    } else if (message instanceof JournalMessage.Append append) {
      long journal = append.journal();
      store.append(
          journal,
          append.offset(),
          append.bytes(),
          false,
          () -> {
            peer.send(new JournalMessage.Holds(journal, store.lengthOf(journal)));
            unsettled.add(journal);
          });
    } else if (message instanceof JournalMessage.Holds holds) {
      peer.onHolds(holds.journal(), holds.length());
      if (holds.journal() == journals.own()) {
        review(journals.own());
      } else if (holds.length() < journals.lengthOf(holds.journal())) {
        unsettled.add(holds.journal());
      }
      peer.offerNext();
    }
  }

  private void onCopiesLeft(ServerId from, JournalMessage message) {
    if (message instanceof JournalMessage.Append) {
      JournalPeer peer = peerOf(from);
      // A new disk must not wait for ever for a journal that stays unreadable. This server keeps
      // it.
      boolean isListed = isOpen && !store.hasStrandedRecords();
      Map<Long, Long> awaited =
          new HashMap<>(isListed ? peer.lengthsWhenAsked(lengths()) : Map.of());
      awaited
          .keySet()
          .removeIf(journal -> peers.values().stream().anyMatch(it -> it.cannotBeSent(journal)));
      boolean isDone = isListed && areCopied(awaited, from::equals);
      peer.send(new JournalMessage.Holds(JournalMessage.COPIES_LEFT, isDone ? 0 : 1));
    } else if (message.equals(new JournalMessage.Holds(JournalMessage.COPIES_LEFT, 0))) {
      refill.onFinished(from);
    }
  }

  @Override
  public boolean areRefilled(Runnable onRefilled) {
    return refill.isDone(onRefilled);
  }

  @Override
  public boolean arePassedOn() {
    Map<Long, Long> lengths = lengths();
    return store.hasReadAll()
        && !store.hasStrandedRecords()
        && !isCutOff()
        && areCopied(lengths, server -> false)
        && lengths.entrySet().stream().noneMatch(it -> isOnlyHere(it.getKey(), it.getValue()));
  }

  /** A silent server is passed over for the next one, but all of them may be silent. */
  private boolean isOnlyHere(long journal, long length) {
    return length > 0
        && isPassedOnFromHere(journal)
        && !placement.candidates().isEmpty()
        && placement.candidates().stream().allMatch(it -> peerOf(it.id()).isOwed(journal, length));
  }

  private Map<Long, Long> lengths() {
    return Stream.concat(store.journals().stream(), Stream.of(journals.own()))
        .distinct()
        .collect(toMap(journal -> journal, journals::lengthOf));
  }

  /**
   * Whether so much of each journal is on the servers that {@link #review} chooses.
   *
   * @param isAwaited the servers that count even while they are slow to take their copies
   */
  private boolean areCopied(Map<Long, Long> lengths, Predicate<ServerId> isAwaited) {
    updatePlacement();
    for (Map.Entry<Long, Long> entry : lengths.entrySet()) {
      long journal = entry.getKey();
      long length = Math.min(entry.getValue(), journals.lengthOf(journal));
      if (length > 0
          && isPassedOnFromHere(journal)
          && placement.rankedFor(journal).stream()
              .filter(server -> isAwaited.test(server) || counts(server, journal, length))
              .limit(COPIES)
              .anyMatch(server -> peerOf(server).isOwed(journal, length))) {
        return false;
      }
    }
    return true;
  }

  private boolean isPassedOnFromHere(long journal) {
    return journal == journals.own() || placement.passesOnCopies();
  }

  /** Whether the server has so much of the journal, or can be expected to take it. */
  private boolean counts(ServerId server, long journal, long length) {
    JournalPeer peer = peerOf(server);
    return peer.heldOf(journal) >= length || !(fleet.isSuspected().test(server) || peer.isSilent());
  }

  /**
   * Other servers' journals are passed on only from here. Their authors are usually sending the
   * same bytes to the same servers, so passing them on at once would double the traffic.
   */
  private void reviewUnsettled() {
    timer.setAfter(REVIEW_NANOS);
    updatePlacement();
    List.copyOf(unsettled).forEach(this::review);
  }

  private void updatePlacement() {
    CopyPlacement next = fleet.placement().get();
    if (!next.equals(placement)) {
      for (ServerEntry server : next.candidates()) {
        JournalPeer peer = peers.get(server.id());
        if (peer != null && !placement.candidates().contains(server)) {
          peer.forgetHoldings();
        }
      }
      placement = next;
      unsettled.addAll(store.journals());
    }
  }

  /**
   * Offers a journal to the best servers that answer. A suspected server that has all of it still
   * counts, so that a failover does not start a bulk copy.
   */
  private void review(long journal) {
    long length = journals.lengthOf(journal);
    unsettled.remove(journal);
    if (length == 0 || !isPassedOnFromHere(journal)) {
      return;
    }
    int chosen = 0;
    long longestCopy = store.lengthOf(journal);
    long secondLongestCopy = 0;
    for (ServerId server : placement.rankedFor(journal)) {
      JournalPeer peer = peerOf(server);
      if (peer.heldOf(journal) < length) {
        unsettled.add(journal);
        if (!fleet.isSuspected().test(server)) {
          peer.offer(journal);
        }
      }
      secondLongestCopy = Math.max(secondLongestCopy, Math.min(longestCopy, peer.heldOf(journal)));
      longestCopy = Math.max(longestCopy, peer.heldOf(journal));
      if (counts(server, journal, length) && ++chosen == COPIES) {
        break;
      }
    }
    if (journal == journals.own()) {
      boolean isAlone =
          placement.candidates().isEmpty() || (chosen == 0 && fleet.isAlone().getAsBoolean());
      progress.onCopied(isAlone ? longestCopy : secondLongestCopy, longestCopy);
    }
  }

  private JournalPeer peerOf(ServerId server) {
    return peers.computeIfAbsent(server, unused -> new JournalPeer(server, journals, links, clock));
  }
}
