package tessera.group.api;

/**
 * Lets an application trade the promptness of deliveries for datagrams and processor time. Every
 * method has a default, so an {@link Application} may ignore all of this.
 */
public interface DeliveryHints {
  /**
   * Whether anyone on this server is waiting to see other members' messages. While nobody is, they
   * may be delivered here some 50 ms late, which saves datagrams. The replica's own messages and
   * barriers are never delayed. The replica asks again after every delivery, and after {@link
   * Group#onObserved}.
   *
   * <p>That saving is off by default, because only the application knows whether anyone waits.
   * Override this if most replicas have no reader. In a simulated fleet, sending lazily took the
   * datagrams for each edit from 15.2 to 8.6 without watchers, and to 9.5 with them. That includes
   * lazy acknowledgements, and this method was not measured alone. See
   * journal/decisions/thrifty-ordering.md.
   */
  default boolean isObserved() {
    return true;
  }

  /**
   * Whether a follower that is not observed may keep other members' messages for up to two seconds,
   * and deliver them in a batch, which takes less CPU time. The replica asks again after every
   * delivery. An application that answers true calls {@link Group#deliverDeferred} before it shows
   * its state without a barrier.
   *
   * <p>It is off by default, because an application that forgets that call shows a stale state, and
   * a wrong state is found up to 2 s later. Turn it on for many groups whose states do not stay in
   * the CPU cache. At 75,000 edits/s on nine servers, a deferred message cost 4.7 µs and any other
   * 9. See journal/decisions/deferred-delivery.md.
   */
  default boolean mayDefer() {
    return false;
  }
}
