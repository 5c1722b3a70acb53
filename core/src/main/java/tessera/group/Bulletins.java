package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * Gathers all that this server's replicas have to tell one other server about their views, into one
 * stream of {@link Bulletin}s. A replica only asks for a column, and words it when the bulletin
 * leaves, so news that has been overtaken by then is never sent.
 *
 * <p>News that somebody waits for leaves at once. So does any other, unless the server is flooded
 * with such work: then it lingers, so that datagrams leave full.
 */
final class Bulletins implements Links.Source {
  /** A view change has eight steps, and even an idle board's should be over within a second. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(40);

  /** The recipient reads a bulletin at one go, and a pressing one may be behind it. */
  private static final int MAX_COLUMNS = 256;

  /** Words one group's news. */
  interface Author {
    void write(Consumer<GroupMessage> out);
  }

  /** One group's place in the bulletins. It is in each queue at most once, which bounds them. */
  final class Column {
    private final int group;
    private final Author author;
    private boolean isPressing;
    private boolean isLingering;

    private Column(int group, Author author) {
      this.group = group;
      this.author = author;
    }

    void post(boolean isPressed) {
      if (isPressed && !isPressing) {
        isPressing = true;
        pressing.add(this);
        channel.wakeUrgently();
      } else if (!isPressing && !isLingering) {
        isLingering = true;
        lingering.add(this);
        onLingering();
      }
    }
  }

  private final Agenda agenda;
  private final Links.Channel channel;
  private final Clock.Timer timer;
  private final ArrayDeque<Column> pressing = new ArrayDeque<>();
  private final ArrayDeque<Column> lingering = new ArrayDeque<>();
  private boolean isDue;

  Bulletins(ServerId recipient, Links links, Agenda agenda, Clock clock) {
    this.agenda = agenda;
    this.channel = links.channel(recipient, Links.Protocol.BULLETIN, 0, this);
    this.timer = clock.timer(this::release);
  }

  Column column(GroupId group, Author author) {
    return new Column(group.number(), author);
  }

  @Override
  public byte @Nullable [] poll(Member peer) {
    var items = new ArrayList<Bulletin.Item>();
    int columns = 0;
    while (!pressing.isEmpty() && columns++ < MAX_COLUMNS) {
      Column column = pressing.remove();
      column.isPressing = false;
      write(column, items);
    }
    while (isDue && !lingering.isEmpty() && (items.isEmpty() || columns++ < MAX_COLUMNS)) {
      Column column = lingering.remove();
      column.isLingering = false;
      write(column, items);
    }
    isDue &= !lingering.isEmpty();
    if (items.isEmpty()) {
      return pressing.isEmpty() ? null : poll(peer);
    }
    return new Bulletin(items).toBytes();
  }

  private static void write(Column column, List<Bulletin.Item> items) {
    column.author.write(message -> items.add(new Bulletin.Item(column.group, message)));
  }

  private void onLingering() {
    if (agenda.isFlooded()) {
      timer.setWithin(LINGER_NANOS);
    } else {
      release();
    }
  }

  private void release() {
    isDue = true;
    channel.wakeUrgently();
  }
}
