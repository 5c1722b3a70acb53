package tessera.group.message;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * The processes and logs that a group's proposals have admitted under each server's name. They keep
 * two live processes of one name from voting in two majorities.
 *
 * <p>A server that was given up for dead may only have been frozen, and still believes that it is
 * proven. Its successor is not proven, so it enters a view only by a quorum that has a majority of
 * <em>other</em> servers (see {@link QuorumRule}). Each of them logs the admission with its
 * promise, repeats it in every later report, and hands it to each member that it flushes. Any later
 * quorum that needs the predecessor therefore includes a report that shows it to be replaced.
 *
 * <p>Incarnations are random, so only the proposals' numbers order them. An admission need not have
 * succeeded: one that failed makes a replica count for less until its next flush, and no more.
 *
 * @param entries at most one for each server, in the order of their names
 */
public record Admissions(List<Entry> entries) {
  public static final Admissions NONE = new Admissions(List.of());

  /**
   * The admissions of one server's incarnations, and of its logs.
   *
   * @param members the incarnations that views have named, or were about to name, after the
   *     admission of a log, by the numbers of those views
   */
  public record Entry(
      ServerId server, Succession processes, Succession copies, Succession members) {
    /** Written in place of a proposal's number, to signal that the members come first. */
    private static final long HAS_MEMBERS = -1;

    private static Entry read(Decoder in) {
      ServerId server = ServerId.read(in);
      long first = in.number();
      Succession members = first == HAS_MEMBERS ? Succession.read(in) : Succession.NONE;
      Succession processes = Succession.read(first == HAS_MEMBERS ? in.number() : first, in);
      return new Entry(server, processes, Succession.read(in), members);
    }

    private void write(Encoder out) {
      server.write(out);
      if (members.number != 0 || processes.number == HAS_MEMBERS) {
        members.write(out.number(HAS_MEMBERS));
      }
      processes.write(out);
      copies.write(out);
    }
  }

  /**
   * The latest admission, and the number of the latest that admitted anyone else. The second is
   * needed because a predecessor may be proposed again, and stays replaced until it is flushed.
   */
  public record Succession(long holder, long number, long rivalNumber) {
    private static final Succession NONE = new Succession(0, 0, 0);

    private static Succession read(Decoder in) {
      return read(in.number(), in);
    }

    private static Succession read(long number, Decoder in) {
      return number == 0 ? NONE : new Succession(in.fixed64(), number, in.number());
    }

    private void write(Encoder out) {
      out.number(number);
      if (number != 0) {
        out.fixed64(holder).number(rivalNumber);
      }
    }

    /** Returns the number of the latest proposal that admitted anyone but this holder, or 0. */
    private long latestRivalOf(long other) {
      return other == holder ? rivalNumber : number;
    }

    private Succession merge(Succession other) {
      Succession latest = other.number > number ? other : this;
      long rival = Math.max(latestRivalOf(latest.holder), other.latestRivalOf(latest.holder));
      return rival == latest.rivalNumber
          ? latest
          : new Succession(latest.holder, latest.number, rival);
    }

    private boolean admits(long candidate, long proposal) {
      return holder == candidate && number == proposal;
    }
  }

  public Admissions {
    entries = List.copyOf(entries);
  }

  public static Admissions read(Decoder in) {
    List<Entry> entries = in.list(Entry::read);
    return entries.isEmpty() ? NONE : new Admissions(entries);
  }

  public void write(Encoder out) {
    out.list(entries, Entry::write);
  }

  /**
   * Returns the voter as the quorum rules must count it. If another log has been admitted in its
   * name since its last flush, it counts like an empty disk. If only another process has, which
   * then ran on a copy of its disk, it counts like any disk that may be old.
   */
  public QuorumRule.Voter judge(Member member, QuorumRule.Voter voter) {
    Entry entry = entryOf(member.server());
    Standing standing = voter.standing();
    if (entry.copies.latestRivalOf(standing.copy()) > standing.flushedView()) {
      return voter.withTrust(LogTrust.NONE);
    }
    boolean isReplaced =
        voter.trust() == LogTrust.PROVEN
            && entry.processes.latestRivalOf(member.incarnation()) > standing.currentThrough();
    return isReplaced ? voter.withTrust(LogTrust.INTACT) : voter;
  }

  /**
   * Adds what the proposal must record before its view may name this member. A member whose promise
   * is below a rival's admission is not admitted yet. It may be dead without the coordinator having
   * noticed, and admitting it would discount its successor. If it lives, the proposal raises its
   * promise, and the next one admits it.
   */
  public Admissions admit(Member member, QuorumRule.Voter voter, long promise, long proposal) {
    LogTrust trust = judge(member, voter).trust();
    if ((trust == LogTrust.PROVEN && !voter.standing().isVouched())
        || promise < entryOf(member.server()).processes.latestRivalOf(member.incarnation())) {
      return this;
    }
    long copy = voter.standing().copy();
    return with(
        new Entry(
            member.server(),
            new Succession(member.incarnation(), proposal, 0),
            trust == LogTrust.NONE && copy != Standing.UNKNOWN_COPY
                ? new Succession(copy, proposal, 0)
                : Succession.NONE,
            Succession.NONE));
  }

  /** Returns a record of the admissions of logs that a view with these members carries out. */
  public Admissions carriedOutBy(Collection<Member> members, long view) {
    Admissions result = NONE;
    for (Member member : members) {
      Entry entry = entryOf(member.server());
      if (entry.copies.number > entry.members.number) {
        var named = new Succession(member.incarnation(), view, 0);
        result = result.with(new Entry(entry.server, Succession.NONE, Succession.NONE, named));
      }
    }
    return result;
  }

  /**
   * Whether this process has a log, although another process may have been a member in its name
   * since that log's last flush, on another log. If it calls itself proven, the two have run at the
   * same time. Otherwise they may have.
   */
  public boolean isSupplanted(Member member, QuorumRule.Voter claimed) {
    return claimed.trust() != LogTrust.NONE
        && judge(member, claimed).trust() == LogTrust.NONE
        && entryOf(member.server()).members.latestRivalOf(member.incarnation())
            > claimed.standing().flushedView();
  }

  /**
   * Whether the proposal's view may name this member, and so make it proven. The voter must have
   * been judged by all of the reports. It may not if the reports have shown the member to count for
   * less than the proposal assumed, because the reporters have then not logged its admission.
   */
  public boolean mayName(Member member, QuorumRule.Voter voter, long proposal) {
    Entry entry = entryOf(member.server());
    return switch (voter.trust()) {
      case PROVEN -> true;
      case INTACT -> entry.processes.admits(member.incarnation(), proposal);
      case NONE ->
          entry.processes.admits(member.incarnation(), proposal)
              && entry.copies.admits(voter.standing().copy(), proposal);
    };
  }

  public Admissions merge(Admissions other) {
    Admissions merged = this;
    for (Entry entry : other.entries) {
      merged = merged.with(entry);
    }
    return merged;
  }

  /** Returns the admissions of the servers that pass the test. */
  public Admissions retain(Predicate<ServerId> test) {
    List<Entry> kept = entries.stream().filter(entry -> test.test(entry.server)).toList();
    return kept.size() == entries.size() ? this : new Admissions(kept);
  }

  private Admissions with(Entry added) {
    Entry old = entryOf(added.server);
    var merged =
        new Entry(
            old.server,
            old.processes.merge(added.processes),
            old.copies.merge(added.copies),
            old.members.merge(added.members));
    if (merged.equals(old)) {
      return this;
    }
    var changed = new ArrayList<>(entries);
    changed.remove(old);
    changed.add(merged);
    changed.sort(Comparator.comparing(Entry::server));
    return new Admissions(changed);
  }

  private Entry entryOf(ServerId server) {
    for (Entry entry : entries) {
      if (entry.server.equals(server)) {
        return entry;
      }
    }
    return new Entry(server, Succession.NONE, Succession.NONE, Succession.NONE);
  }
}
