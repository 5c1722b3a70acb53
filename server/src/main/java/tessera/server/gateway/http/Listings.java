package tessera.server.gateway.http;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tessera.api.Reply;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.connection.ServiceBridge;

/**
 * Gathers lists that are as long as the fleet is large. Each slice is a separate call to the
 * service, so that edits are served in between. Only a few lists are gathered at a time, since each
 * is held whole, and the others wait their turn. One event loop owns it.
 */
final class Listings {
  private static final int MAX_ACTIVE = 4;

  /** Receives a list. The last call is to {@code complete} or to {@code refused}. */
  record Recipient<T>(Consumer<T> slice, Runnable complete, Consumer<Reply> refused) {}

  private final ServiceBridge bridge;
  private final Set<Listing<?>> waiting = new LinkedHashSet<>();
  private int active;
  private boolean isStarting;

  Listings(ServiceBridge bridge) {
    this.bridge = bridge;
  }

  /** The timeout covers the wait and all of the slices. */
  <T> void gather(
      ServiceBridge.Question<Iterator<T>> slices,
      long timeoutMillis,
      RequestCharge charge,
      Recipient<T> recipient) {
    waiting.add(new Listing<>(slices, timeoutMillis, charge, recipient));
    startWaiting();
  }

  private void startWaiting() {
    if (isStarting) {
      return; // A listing that is refused at once would otherwise recurse through the whole queue.
    }
    isStarting = true;
    while (active < MAX_ACTIVE && !waiting.isEmpty()) {
      Listing<?> next = waiting.iterator().next();
      waiting.remove(next);
      active++;
      next.start();
    }
    isStarting = false;
  }

  private final class Listing<T> {
    private final ServiceBridge.Question<Iterator<T>> slices;
    private final RequestCharge charge;
    private final Recipient<T> recipient;
    private final PendingCall deadline;
    private boolean hasExpired;

    Listing(
        ServiceBridge.Question<Iterator<T>> slices,
        long timeoutMillis,
        RequestCharge charge,
        Recipient<T> recipient) {
      this.slices = slices;
      this.charge = charge;
      this.recipient = recipient;
      this.deadline = bridge.pendingCall(timeoutMillis, unused -> onExpired());
    }

    void start() {
      bridge.inquire(slices, unused -> 0, charge, this::askForNext, this::onRefused);
    }

    private void askForNext(Iterator<T> rest) {
      if (hasExpired) {
        end(() -> {});
        return;
      }
      bridge.ask(
          service -> rest.hasNext() ? Optional.of(rest.next()) : Optional.<T>empty(),
          charge,
          slice -> {
            if (slice.isEmpty()) {
              end(recipient.complete());
            } else {
              recipient.slice().accept(slice.get());
              askForNext(rest);
            }
          },
          this::onRefused);
    }

    private void onRefused(Reply refusal) {
      end(() -> recipient.refused().accept(refusal));
    }

    private void onExpired() {
      hasExpired = true;
      waiting.remove(this);
      recipient.refused().accept(bridge.behind());
    }

    private void end(Runnable answer) {
      if (deadline.claimAnswer()) {
        answer.run();
      }
      active--;
      startWaiting();
    }
  }
}
