package tessera.group.replica;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.message.MemberStatus;
import tessera.link.Links;

/**
 * Keeps a server from opening replicas at its peers' word while it does not trust them. A peer does
 * not repeat its status, so each is asked for it again afterwards. There is at most one entry for
 * each group that a peer has offered.
 */
final class PostponedGroups {
  private record Offer(ServerId sender, GroupId group) {}

  private final Links links;
  private final ReplicaHost host;
  private final Set<Offer> offers = new LinkedHashSet<>();
  private Predicate<ServerId> mustWait = sender -> false;

  PostponedGroups(Links links, ReplicaHost host) {
    this.links = links;
    this.host = host;
  }

  void postponeWhile(Predicate<ServerId> condition) {
    mustWait = condition;
  }

  /** Asks for the statuses that were put off, unless they must still wait. */
  void review() {
    for (Offer offer : List.copyOf(offers)) {
      if (!mustWait.test(offer.sender())) {
        offers.remove(offer);
        askAgain(offer);
      }
    }
  }

  /** A peer without a session sends its status unasked when one begins. */
  private void askAgain(Offer offer) {
    if (links.sessionWith(offer.sender()) != null) {
      host.groupSlot(offer.sender(), offer.group(), out -> out.accept(new MemberStatus.Query()))
          .post(false);
    }
  }

  /** Returns whether a status for a group that has no replica here must be put off. */
  boolean postpones(ServerId sender, GroupId group) {
    if (!mustWait.test(sender)) {
      return false;
    }
    offers.add(new Offer(sender, group));
    return true;
  }
}
