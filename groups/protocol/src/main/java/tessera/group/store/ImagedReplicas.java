package tessera.group.store;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.group.message.Standing;
import tessera.log.FoundHistories;
import tessera.log.Ledger;
import tessera.log.Lineage;
import tessera.log.Log;
import tessera.runtime.BootMark;

/**
 * Takes replicas back from an image of the log. A replica that has lost data counts in no quorum
 * until a flush has made it intact. If that has not happened, it can return to what it had, like a
 * server that was down meanwhile. It keeps the promises that it has made since.
 */
final class ImagedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(ImagedReplicas.class);

  /** A replica that is taken back is intact, but inherits no proof. */
  private static final Lineage NO_HEIR = new Lineage(-1, BootMark.NOWHERE, false);

  private final Log log;
  private final Log image;
  private final boolean isLastLook;
  private final TombstoneStore tombstones;
  private final ImagedCopies copies;
  private final FoundHistories histories;

  /**
   * @param isLastLook whether no later start will read this image. Only then is anything taken back
   *     that may have been erased on purpose, or it would return at every start
   */
  ImagedReplicas(
      Log log, Log image, boolean isLastLook, ImagedCopies copies, FoundHistories histories) {
    this.histories = histories;
    this.log = log;
    this.image = image;
    this.isLastLook = isLastLook;
    this.tombstones = new TombstoneStore(log);
    this.copies = copies;
  }

  /** Returns whether the image has a replica that had lost nothing but what was given up. */
  static boolean isIntact(GroupId id, Log image) {
    Ledger source = image.ledger(Log.Namespace.GROUP, id.number());
    return stateIn(source)
        .filter(then -> then.trust() != LogTrust.NONE || then.hasGivenUpWrite())
        .isPresent();
  }

  /** Returns whether no loss was accepted between two images, which both have the replica. */
  static boolean isOfSameChain(GroupId id, Log later, Log earlier) {
    return rosterIn(later, id).isOfSameChain(rosterIn(earlier, id));
  }

  private static Roster rosterIn(Log image, GroupId id) {
    return HardState.rosterIn(image.ledger(Log.Namespace.GROUP, id.number())).orElseThrow();
  }

  /**
   * Takes back a replica that is intact in the image and in no later one of its era, unless its
   * group has made up for it. If it cannot vote again, its entries become a kept copy.
   *
   * @param isLatest whether the later images show that it has not been intact in between either
   * @param lacksLastWrite whether an operator has given that up. The replica is then not intact
   */
  void takeBack(GroupId id, boolean isLatest, boolean lacksLastWrite) {
    Ledger source = image.ledger(Log.Namespace.GROUP, id.number());
    Ledger target = log.ledger(Log.Namespace.GROUP, id.number());
    HardState then = stateIn(source).orElseThrow();
    Optional<HardState> now = stateIn(target);
    Roster roster = tombstones.of(id, now.orElse(then).roster()).roster();
    // Another identity comes from damage to the whole state, or else from an erasure.
    boolean isSameLog = now.filter(it -> standing(it).copy() == standing(then).copy()).isPresent();
    boolean wasErased =
        !isSameLog && (roster.epoch() > then.roster().epoch() || copies.hasLaterCopyOf(id));
    boolean wasLossAccepted =
        !roster.isOfSameChain(then.roster()) || (wasErased && copies.hasLaterKeptCopyOf(id));
    boolean isLacking =
        !wasErased
            && now.map(it -> hasCountedNowhereSince(then, it))
                .orElse(target.wasDamaged() || isLastLook);
    if (isLacking && isLatest && !wasLossAccepted) {
      if (lacksLastWrite) {
        then.onWriteGivenUp();
      }
      putBack(id, then, now);
    } else if ((isLacking || wasLossAccepted) && isLastLook && source.lastIndex() > 0) {
      copies.addReplica(id, source);
    }
  }

  /**
   * Offers the image's history to a replica that has begun another. The log of a replica can be
   * whole, from a later checkpoint on, although the sectors with the key to its history were bad.
   */
  void offerHistory(GroupId id) {
    stateIn(image.ledger(Log.Namespace.GROUP, id.number()))
        .filter(then -> !then.isDeclaredLost() && !then.isFrozen())
        .ifPresent(
            then ->
                histories.addFormer(
                    id.number(),
                    then.roster().era(),
                    image.ledger(Log.Namespace.HISTORY, id.number())));
  }

  private static boolean hasCountedNowhereSince(HardState then, HardState now) {
    return now.trust() == LogTrust.NONE
        && !now.isDeclaredLost()
        && standing(now).flushedView() <= standing(then).flushedView();
  }

  private static Standing standing(HardState state) {
    return state.asVoter(false).standing();
  }

  /** The state comes last, so that after a crash the replica is not intact, and all is redone. */
  private void putBack(GroupId id, HardState then, Optional<HardState> since) {
    since.ifPresent(
        now -> {
          then.observeView(now.promise());
          then.adopt(now.admissions());
          then.learn(now.roster(), false);
          if (now.isFrozen()) {
            then.setSuccessor(now.successor());
          }
        });
    then.log(then.admissions());
    Ledger source = image.ledger(Log.Namespace.GROUP, id.number());
    Ledger target = log.ledger(Log.Namespace.GROUP, id.number());
    target.copyFrom(source);
    Ledger beside = image.ledger(Log.Namespace.HISTORY, id.number());
    if (beside.state() != null && !beside.wasDamaged()) {
      histories.putBack(id.number(), beside);
    }
    target.putState(requireNonNull(source.state()));
    LOG.warn(
        "The log of group {} is taken back, {}",
        id,
        then.hasGivenUpWrite() ? "without its last write" : "since it can be read again");
  }

  private static Optional<HardState> stateIn(Ledger ledger) {
    return HardState.rosterIn(ledger)
        .map(roster -> new HardState(ledger, new Tombstone(roster, 0, 0), 0, NO_HEIR));
  }
}
