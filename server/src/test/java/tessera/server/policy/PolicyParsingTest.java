package tessera.server.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Quota;

final class PolicyParsingTest {
  @Test
  void theLatestTimeOfASubjectCountsAndAMissingLimitIsNone() {
    Policy policy =
        parse(
            """
            {'revoked': [{'subject': 'a', 'issuedBefore': 1799000000001},
                         {'subject': 'a', 'issuedBefore': 1799000000000, 'x-why': 'leaked'}],
             'quotas': [{'boards': 't-*', 'maxBytes': 5e7}]}""");

    assertThat(policy.revocations().issuedBeforeMillis()).containsEntry("a", 1799000000001L);
    assertThat(policy.quotas())
        .containsExactly(new Quota("t-*", Quota.UNLIMITED, 50_000_000, Quota.UNLIMITED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{} {}",
        "{'revoked': [], 'revoked': []}",
        "{'revoked': {}}",
        "{'revoked': [{'issuedBefore': 1799000000000}]}",
        "{'revoked': [{'subject': 'a', 'issuedBefore': 1799000000}]}",
        "{'revoked': [{'subject': 'a', 'issuedbefore': 1799000000000}]}",
        "{'quotas': [{'boards': '*', 'maxBoards': -1}]}",
        "{'quotas': [{'boards': '*', 'maxBoards': 1.5}]}",
        "{'quotas': [{'boards': '*', 'maxBytes': '5'}]}"
      })
  void aMistakeIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> parse(text));
  }

  private static Policy parse(String text) {
    return Policy.parse(text.replace('\'', '"'));
  }
}
