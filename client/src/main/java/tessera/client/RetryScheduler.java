package tessera.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.client.retry.RetryBudget;

/** Holds a session's requests while they back off, and then until the retry budget lets them go. */
final class RetryScheduler {
  private final Environment environment;
  private final RetryBudget<RetryingRequest> budget;
  private final Set<RetryingRequest> backingOff = new LinkedHashSet<>();
  private boolean sending;
  private boolean ticking;
  private boolean closed;

  RetryScheduler(Environment environment) {
    this.environment = environment;
    this.budget = new RetryBudget<>(environment.nanos());
  }

  void backOff(RetryingRequest request, long delayMillis) {
    if (delayMillis == 0 || closed) {
      request.onBackoffEnded();
      return;
    }
    backingOff.add(request);
    environment.schedule(
        delayMillis,
        () -> {
          if (backingOff.remove(request)) {
            request.onBackoffEnded();
          }
        });
  }

  void resendWithinBudget(RetryingRequest request, boolean isPrompt) {
    if (closed) {
      request.send();
    } else {
      budget.add(request, isPrompt);
      sendAllowed();
    }
  }

  void onSuccess(boolean wasResend) {
    budget.onSuccess(wasResend);
    if (!budget.isEmpty()) {
      sendAllowed();
    }
  }

  /** Wakes every request, which then finds the session closed and ends. */
  void close() {
    closed = true;
    List<RetryingRequest> woken = List.copyOf(backingOff);
    backingOff.clear();
    woken.forEach(RetryingRequest::onBackoffEnded);
    for (RetryingRequest request : budget.waiting()) {
      if (budget.remove(request)) {
        request.send();
      }
    }
  }

  private void sendAllowed() {
    if (sending) {
      return;
    }
    sending = true;
    try {
      RetryingRequest next;
      while ((next = budget.poll(environment.nanos())) != null) {
        next.resend();
      }
    } finally {
      sending = false;
    }
    if (!budget.isEmpty() && !ticking) {
      ticking = true;
      environment.schedule(RetryBudget.REFILL_MILLIS, this::onTick);
    }
  }

  private void onTick() {
    ticking = false;
    sendAllowed();
    for (RetryingRequest request : budget.waiting()) {
      if (!request.shouldRetry(request.lastSetback()) && budget.remove(request)) {
        request.giveUp(request.lastSetback().reason, request.lastSetback().message);
      }
    }
  }
}
