package tessera.group.schedule;

import tessera.group.api.Application;
import tessera.group.api.ApplicationFactory;

/**
 * Collects the messages that are about to be delivered, for {@link ApplicationFactory#prefetch}.
 */
public final class DeliveryForecast {
  private static final int MAX_MESSAGES = 32;

  private final ApplicationFactory factory;
  private final Application[] applications = new Application[MAX_MESSAGES];
  private final byte[][] messages = new byte[MAX_MESSAGES][];
  private int count;
  private int sum;

  public DeliveryForecast(ApplicationFactory factory) {
    this.factory = factory;
  }

  public void add(Application application, byte[] message) {
    applications[count] = application;
    messages[count++] = message;
    if (count == MAX_MESSAGES) {
      prefetch();
    }
  }

  /** Lets the applications prefetch for what was added, and returns the sum of their reads. */
  public int prefetch() {
    if (count > 0) {
      sum += factory.prefetch(applications, messages, count);
      count = 0;
    }
    return sum;
  }
}
