package org.reachline.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void aCountOfThousandsOfDigitsIsReadBack() {
        BigInteger count = BigInteger.TEN.pow(7_000);

        assertThat(Json.read(Json.write(count).getBytes(UTF_8), BigInteger.class))
                .isEqualTo(count);
    }
}
