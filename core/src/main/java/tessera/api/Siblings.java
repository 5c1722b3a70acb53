package tessera.api;

import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets one lane of a server reach the same component on every lane, its own included. Each task
 * runs on the thread of the lane that it is for, and each answer on the thread that asked. Whatever
 * passes between them must not change afterwards. A lane's own component is called at once, so a
 * server with one lane never waits here.
 */
public final class Siblings<T> {
  /** Carries tasks between the lanes of one server. */
  public interface Mail<T> {
    int count();

    /**
     * Runs the task in a coming turn of that lane. Any lane may call this. One lane's tasks for
     * another run in the order in which they were posted, and none is dropped.
     */
    void post(int lane, Consumer<T> task);
  }

  private final int own;
  private final Supplier<T> local;
  private final Mail<T> mail;

  public Siblings(int own, Supplier<T> local, Mail<T> mail) {
    this.own = own;
    this.local = local;
    this.mail = mail;
  }

  /** Returns the number of the lane that asks. */
  public int own() {
    return own;
  }

  public int count() {
    return mail.count();
  }

  /** Returns the way to a part of each component. The part is looked up whenever it is used. */
  public <P> Siblings<P> map(Function<T, P> part) {
    return new Siblings<>(
        own,
        () -> part.apply(local.get()),
        new Mail<>() {
          @Override
          public int count() {
            return mail.count();
          }

          @Override
          public void post(int lane, Consumer<P> task) {
            mail.post(lane, whole -> task.accept(part.apply(whole)));
          }
        });
  }

  public void tell(int lane, Consumer<T> task) {
    if (lane == own) {
      task.accept(local.get());
    } else {
      mail.post(lane, task);
    }
  }

  public void tellAll(Consumer<T> task) {
    task.accept(local.get());
    tellOthers(task);
  }

  public void tellOthers(Consumer<T> task) {
    for (int step = 1; step < count(); step++) {
      mail.post((own + step) % count(), task);
    }
  }

  /** Returns a callback for that lane to call, which runs the given one on this lane. */
  public <A> Consumer<A> callbackFrom(int lane, Consumer<A> callback) {
    return lane == own ? callback : value -> mail.post(own, unused -> callback.accept(value));
  }

  /** Asks every lane, and lists the answers by lane once each has given one. */
  public <A> void askAll(BiConsumer<T, Consumer<A>> question, Consumer<List<A>> done) {
    var answers = new TreeMap<Integer, A>();
    for (int each = 0; each < count(); each++) {
      int lane = each;
      Consumer<A> answer =
          callbackFrom(
              lane,
              given -> {
                answers.put(lane, given);
                if (answers.size() == count()) {
                  done.accept(List.copyOf(answers.values()));
                }
              });
      tell(lane, component -> question.accept(component, answer));
    }
  }

  /** Like {@link #askAll}, for a value that each lane has at hand. */
  public <A> void readAll(Function<T, A> value, Consumer<List<A>> done) {
    askAll((component, answer) -> answer.accept(value.apply(component)), done);
  }
}
