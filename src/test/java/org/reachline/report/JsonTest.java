package org.reachline.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void aCountMayHaveAnExponentButIsNeverRounded() {
        assertThat(Json.read("1e6".getBytes(UTF_8), Long.class)).isEqualTo(1_000_000);
        for (String bad : List.of("1.5", "1e19", "1e999999999", "true", "[1]")) {
            assertThatThrownBy(() -> Json.read(bad.getBytes(UTF_8), Long.class))
                    .hasMessageFindingMatch("whole number|out of range");
        }
    }

    @Test
    void charactersThatActOnATerminalAreEscaped() {
        String name = "a\u009b\u202e\u007f😀";

        assertThat(Json.write(name)).isEqualTo("\"a\\u009B\\u202E\\u007F😀\"");
        assertThat(Json.read(Json.write(name).getBytes(UTF_8), String.class)).isEqualTo(name);
    }

    @Test
    void aCountOfThousandsOfDigitsIsReadBack() {
        BigInteger count = BigInteger.TEN.pow(7_000);

        assertThat(Json.read(Json.write(count).getBytes(UTF_8), BigInteger.class))
                .isEqualTo(count);
    }
}
