import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;

/** A user of the Java client. LibraryUser describes its arguments, and what it reads and prints. */
public final class JavaUser {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final Session session;

  /** What each board's watch has shown. Only the session's thread uses a copy. */
  private final Map<String, Copy> copies = new ConcurrentHashMap<>();

  private final Map<String, Long> lastConfirmed = new ConcurrentHashMap<>();

  private static final class Copy {
    long seq = -1;
    List<Long> list = new ArrayList<>();
  }

  private JavaUser(Session session) {
    this.session = session;
  }

  public static void main(String[] args) {
    var seeds = Arrays.stream(args[1].split(",")).map(URI::create).toList();
    try (var client = TesseraClient.builder(seeds, () -> args[0]).build()) {
      var user = new JavaUser(client.openSession());
      Arrays.stream(args[2].split(",")).forEach(user::watch);
      System.out.println("{}");
      for (var in = new Scanner(System.in); in.hasNextLine(); ) {
        var words = List.of(in.nextLine().split(" "));
        if (words.get(0).equals("show")) {
          user.read(words.get(1));
        } else {
          user.append(Long.parseLong(words.get(0)), words.subList(1, words.size()));
        }
      }
    }
  }

  private void append(long n, List<String> boards) {
    String ops = "[{\"op\":\"add\",\"path\":\"/list/-\",\"value\":" + n + "}]";
    var edit = Edit.on(boards.get(0), ops);
    for (String board : boards.subList(1, boards.size())) {
      edit = edit.and(board, ops);
    }
    session.edit(edit).thenAccept(outcome -> report(n, outcome));
  }

  private void report(long n, Outcome outcome) {
    var seqs = new ArrayList<String>();
    if (outcome instanceof Outcome.Confirmed confirmed) {
      confirmed.seqs().forEach((board, seq) -> seqs.add("\"" + board + "\":" + seq));
      confirmed.seqs().keySet().forEach(board -> lastConfirmed.put(board, n));
    }
    System.out.println(
        "{\"n\":%d,\"status\":\"%s\",\"seqs\":{%s},\"message\":\"%s\"}"
            .formatted(
                n,
                outcome.getClass().getSimpleName().toLowerCase(),
                String.join(",", seqs),
                outcome.toString().replaceAll("[\"\\\\\\p{Cntrl}]", " ")));
  }

  private void read(String board) {
    long owed = lastConfirmed.getOrDefault(board, 0L);
    session
        .readAtLeast(board, 0)
        .thenAccept(
            read -> {
              show("read", board, read.seq(), numbers(read.state()), owed);
              show("copy", board, copies.get(board).seq, copies.get(board).list, 0);
            });
  }

  private void watch(String board) {
    var copy = new Copy();
    copies.put(board, copy);
    session.watch(
        board,
        event -> {
          if (event instanceof Event.Snapshot snapshot) {
            copy.seq = snapshot.seq();
            copy.list = numbers(snapshot.state());
          } else if (event instanceof Event.Applied applied) {
            copy.seq = applied.seq();
            copy.list.addAll(numbers(applied.ops()));
          }
        });
  }

  private static void show(String of, String board, long seq, List<Long> list, long owed) {
    System.out.println(
        "{\"of\":\"%s\",\"board\":\"%s\",\"seq\":%d,\"state\":{\"list\":%s},\"owed\":%d}"
            .formatted(of, board, seq, list, owed));
  }

  /** No board's name has a digit, so the numbers in a state or an edit are those of its list. */
  private static List<Long> numbers(String json) {
    return new ArrayList<>(
        NUMBER.matcher(json).results().map(match -> Long.valueOf(match.group())).toList());
  }
}
