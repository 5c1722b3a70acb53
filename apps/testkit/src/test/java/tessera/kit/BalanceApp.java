package tessera.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * A test app with one selectable bug, whose state is a balance that must not fall below zero.
 * States and edits have the form "[n]".
 */
final class BalanceApp implements SelfCheckingState {
  enum Bug {
    NONE,
    THROWS_WHEN_EMPTY,
    WRITES_BROKEN_JSON,
    ROLLS_DICE,
    SHARES_A_COUNTER,
    READS_A_CLOCK,
    CHARGES_FOR_REJECTIONS,
    PAYS_AT_THE_HOLD,
    KEEPS_A_SECRET_COUNT,
    RESTORES_TOO_LITTLE,
    HASHES_ITS_HISTORY,
    HASHES_TOO_LITTLE,
    CHECKS_WHAT_IS_HELD,
    HOLDS_NOTHING,
    SPENDS_WHAT_IS_TO_COME,
    APPLIES_HELD_PARTS_TWICE,
    NEVER_RELEASES,
    CALLS_HELD_SHORT,
    CALLS_SHORT_HELD,
    TESTS_A_SEQ
  }

  private static final AtomicLong SHARED = new AtomicLong();

  private final Bug bug;
  private long balance;
  private long leaving;
  private long arriving;
  private long edits;
  private long hashed;

  private BalanceApp(Bug bug, long balance) {
    this.bug = bug;
    this.balance = balance;
    this.hashed = balance;
  }

  static App app(Bug bug) {
    return new App() {
      @Override
      public String name() {
        return "purse";
      }

      @Override
      public State create(byte[] initJson) {
        return new BalanceApp(bug, amountIn(initJson));
      }

      @Override
      public State restore(byte[] stateJson) {
        long balance = amountIn(stateJson);
        return new BalanceApp(bug, bug == Bug.RESTORES_TOO_LITTLE && balance == 11 ? 10 : balance);
      }

      @Override
      public void validate(byte[] opsJson) {}
    };
  }

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    long amount = amountIn(opsJson);
    Optional<Rejection> rejection =
        bug == Bug.TESTS_A_SEQ && seq == 1 && amount == 1 ? reject("changed") : judge(amount);
    if (rejection.isEmpty()) {
      add(amount);
    } else if (bug == Bug.CHARGES_FOR_REJECTIONS) {
      balance--;
      hashed--;
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    long amount = amountIn(opsJson);
    Optional<Rejection> rejection = judge(amount);
    if (rejection.isPresent()) {
      return rejection.get();
    }
    expect(amount, bug == Bug.HOLDS_NOTHING && amount < 0 ? 0 : 1);
    balance += bug == Bug.PAYS_AT_THE_HOLD ? amount : 0;
    hashed = balance;
    return new Hold() {
      @Override
      public void apply(long seq) {
        release();
        add(bug == Bug.APPLIES_HELD_PARTS_TWICE ? 2 * amount : amount);
      }

      @Override
      public void release() {
        boolean frees = amount >= 0 || (bug != Bug.NEVER_RELEASES && bug != Bug.HOLDS_NOTHING);
        expect(amount, frees ? -1 : 0);
      }
    };
  }

  @Override
  public StateHash hash() {
    return new StateHash(
        bug == Bug.HASHES_ITS_HISTORY ? edits : 0,
        bug == Bug.HASHES_TOO_LITTLE ? hashed % 8 : hashed);
  }

  @Override
  public boolean matchesItsHash() {
    return hashed == balance - (bug == Bug.CHECKS_WHAT_IS_HELD ? leaving : 0);
  }

  @Override
  public byte[] toJson() {
    String end = bug == Bug.WRITES_BROKEN_JSON && balance == 9 ? "" : "]";
    return ("[" + balance + end).getBytes(UTF_8);
  }

  private Optional<Rejection> judge(long amount) {
    if (balance + arriving + amount < 0) {
      return reject(bug == Bug.CALLS_SHORT_HELD ? Rejection.HELD : "short");
    }
    long sure = balance - leaving + (bug == Bug.SPENDS_WHAT_IS_TO_COME ? arriving : 0);
    return sure + amount >= 0
        ? Optional.empty()
        : reject(bug == Bug.CALLS_HELD_SHORT ? "short" : Rejection.HELD);
  }

  private Optional<Rejection> reject(String reason) {
    long reference =
        switch (bug) {
          case SHARES_A_COUNTER -> SHARED.incrementAndGet();
          case KEEPS_A_SECRET_COUNT -> edits;
          case READS_A_CLOCK -> Instant.now().getEpochSecond();
          default -> 0;
        };
    return Optional.of(new Rejection(reason, "reference " + reference));
  }

  private void expect(long amount, int sign) {
    leaving += sign * Math.max(0, -amount);
    arriving += sign * Math.max(0, amount);
  }

  private void add(long amount) {
    edits++;
    balance += amount + (bug == Bug.ROLLS_DICE ? ThreadLocalRandom.current().nextInt(1 << 30) : 0);
    hashed = balance;
    if (bug == Bug.THROWS_WHEN_EMPTY && balance == 0) {
      throw new ArithmeticException("/ by zero");
    }
  }

  private static long amountIn(byte[] json) {
    return Long.parseLong(new String(json, UTF_8).replaceAll("[\\[\\]]", ""));
  }
}
