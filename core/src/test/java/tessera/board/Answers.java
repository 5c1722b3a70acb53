package tessera.board;

import java.util.List;
import java.util.Locale;
import tessera.api.Answer;

/** Abbreviates answers, so that a test can state its expectation in a word or two. */
final class Answers {
  private Answers() {}

  static List<String> brief(List<Answer> answers) {
    return answers.stream().map(Answers::brief).toList();
  }

  static String brief(Answer answer) {
    if (answer instanceof Answer.Confirmed confirmed) {
      return "confirmed " + confirmed.seqs().get("north");
    } else if (answer instanceof Answer.Rejected rejected) {
      return rejected.reason() + " at " + rejected.seq();
    } else if (answer instanceof Answer.Refused refused) {
      return refused.reason().name().toLowerCase(Locale.ROOT);
    } else if (answer instanceof Answer.Invalid invalid) {
      return invalid.reason().name().toLowerCase(Locale.ROOT);
    } else if (answer instanceof Answer.Found found) {
      return "found " + found.snapshot().seq();
    } else if (answer instanceof Answer.Edits edits) {
      var events = edits.events();
      return events.isEmpty()
          ? "no edits"
          : "edits " + events.get(0).seq() + " to " + events.get(events.size() - 1).seq();
    }
    return answer.getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }
}
