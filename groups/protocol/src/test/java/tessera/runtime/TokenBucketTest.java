package tessera.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TokenBucketTest {
  private final TokenBucket bucket = new TokenBucket(10, 20);

  @Test
  void aLongRestSavesOnlyOneBurst() {
    long later = SECONDS.toNanos(100);

    assertThat(bucket.tryTake(21, later)).isFalse();
    assertThat(bucket.tryTake(20, later)).isTrue();
    assertThat(bucket.tryTake(1, later)).isFalse();
    assertThat(bucket.tryTake(10, later + SECONDS.toNanos(1))).isTrue();
  }

  @Test
  void anOverdraftIsRepaidBeforeTheNext() {
    assertThat(bucket.tryOverdraw(50, 0)).isTrue();

    assertThat(bucket.debtNanos(0)).isEqualTo(SECONDS.toNanos(3));
    assertThat(bucket.tryOverdraw(1, SECONDS.toNanos(3))).isFalse();
    assertThat(bucket.tryOverdraw(1, SECONDS.toNanos(3) + 1)).isTrue();
  }
}
