package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Step;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's count of the votes in plain Skeen. Its first vote on an edit is final, so all boards
 * count alike. This is replicated state.
 *
 * <p>What became of the edit here goes into the {@link Outcomes}: this board's rejection, a release
 * for another's, or its {@code seq} and vote. Nobody knows when the other boards have heard that
 * vote, so it is kept for ten minutes, whatever the client settles. A longer doubt may end wrongly.
 */
final class Polls {
  /** No board has this name. Under it an outcome keeps the vote, beside the {@code seq}. */
  private static final String VOTE = "";

  private static final class Poll {
    final TreeMap<String, Long> votes = new TreeMap<>();
    long atMillis;
  }

  private final Content content;
  private final Claims claims;
  private final Outcomes outcomes;
  private final TreeMap<EditId, Poll> open = new TreeMap<>();

  Polls(Content content, Claims claims, Outcomes outcomes) {
    this.content = content;
    this.claims = claims;
    this.outcomes = outcomes;
  }

  /** Gives this board's vote, or a release for a no. */
  Answer onPropose(Step.Propose propose, long position) {
    Step.Ask ask = propose.ask();
    Answer known = open.containsKey(ask.id()) ? null : recall(ask.id(), ask.atMillis());
    if (known != null) {
      return known;
    }
    Poll poll = open.computeIfAbsent(ask.id(), unused -> new Poll());
    if (!poll.votes.containsKey(content.name())) {
      poll.atMillis = ask.atMillis();
      Answer own = claims.claim(Part.of(ask, position), null);
      if (!(own instanceof Answer.Voted voted)) {
        return close(ask.id(), own);
      }
      poll.votes.put(content.name(), voted.timestamp());
    }
    return count(poll);
  }

  /** Gives this board's own vote in return, if it has one. */
  Answer onBallot(Step.Ballot ballot) {
    Answer known = open.containsKey(ballot.id()) ? null : recall(ballot.id(), ballot.atMillis());
    if (known != null) {
      return known;
    }
    Poll poll = open.computeIfAbsent(ballot.id(), unused -> new Poll());
    poll.atMillis = Math.max(poll.atMillis, ballot.atMillis());
    Long own = poll.votes.get(content.name());
    if (ballot.insists() && own == null) {
      return close(ballot.id(), Refusals.aborted(content.name(), "it came too late, or in doubt"));
    }
    if (ballot.voter().equals(content.name())) {
      return count(poll);
    }
    if (ballot.vote() == 0) {
      if (own != null) {
        claims.release(own);
      }
      return close(ballot.id(), Answer.Verdict.RELEASE);
    }
    poll.votes.put(ballot.voter(), ballot.vote());
    return own == null ? Answer.Verdict.WAIT : count(poll);
  }

  void onApplied(Claim claim) {
    var seqAndVote = new TreeMap<>(Map.of(content.name(), claim.seq(), VOTE, claim.vote()));
    close(claim.part().id(), new Answer.Confirmed(seqAndVote));
  }

  @Nullable Answer outcomeOf(EditId id) {
    Outcome outcome = outcomes.find(keyOf(id));
    return outcome == null ? null : outcome.toAnswer(content.name());
  }

  /** Under another name, so that its client cannot settle it. */
  private static EditId keyOf(EditId id) {
    return new EditId("", id.subject() + ' ' + id.client(), id.n());
  }

  boolean isOpen(EditId id) {
    return open.containsKey(id);
  }

  long atMillisOf(Claim claim) {
    return requireNonNull(open.get(claim.part().id())).atMillis;
  }

  List<String> unheard(Claim claim) {
    Poll poll = requireNonNull(open.get(claim.part().id()));
    return claim.part().with().stream().filter(board -> !poll.votes.containsKey(board)).toList();
  }

  void write(Encoder out) {
    out.number(open.size());
    open.forEach(
        (id, poll) -> {
          id.write(out);
          out.number(poll.atMillis);
          out.list(
              poll.votes.entrySet(),
              (vote, to) -> new Vote(vote.getKey(), vote.getValue()).write(to));
        });
  }

  void read(Decoder in) {
    for (int left = in.int31(); left > 0; left--) {
      var poll = new Poll();
      open.put(EditId.read(in), poll);
      poll.atMillis = in.number();
      in.list(Vote::read).forEach(vote -> poll.votes.put(vote.board(), vote.timestamp()));
    }
  }

  private Answer count(Poll poll) {
    long own = requireNonNull(poll.votes.get(content.name()));
    if (poll.votes.size() > requireNonNull(claims.find(own)).part().with().size()) {
      claims.commit(own, Collections.max(poll.votes.values()));
    }
    return new Answer.Voted(own);
  }

  private @Nullable Answer recall(EditId id, long atMillis) {
    Answer outcome = outcomes.recall(keyOf(id), atMillis, content.name());
    if (outcome instanceof Answer.Confirmed confirmed) {
      return new Answer.Voted(requireNonNull(confirmed.seqs().get(VOTE)));
    }
    if (outcome instanceof Answer.Invalid) {
      Answer tooLate = Refusals.aborted(content.name(), "it came too late");
      outcomes.remember(keyOf(id), atMillis, 0, Outcome.of(tooLate));
    }
    return outcome == null ? null : Answer.Verdict.RELEASE;
  }

  private Answer close(EditId id, Answer outcome) {
    Poll poll = requireNonNull(open.remove(id));
    outcomes.remember(keyOf(id), poll.atMillis, 0, Outcome.of(outcome));
    return Answer.Verdict.RELEASE;
  }
}
