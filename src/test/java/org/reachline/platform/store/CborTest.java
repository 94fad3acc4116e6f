package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CborTest {
    @Test
    void aCountOfThousandsOfDigitsIsReadBack() {
        BigInteger count = BigInteger.TEN.pow(7_000);

        assertThat(Cbor.read(Cbor.write(count), BigInteger.class)).isEqualTo(count);
    }

    @Test
    void nullIsNoValue() {
        assertThatThrownBy(() -> Cbor.read(new byte[] {(byte) 0xf6}, Line.class))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aMessageLacksOnlyWhatItMayLack() {
        Line whole = new Line(List.of("a"), null);
        assertThat(Cbor.readMessage(Cbor.write(whole), Line.class)).isEqualTo(whole);
        for (Line broken : List.of(
                new Line(null, null),
                new Line(Arrays.asList("a", null), null),
                new Line(List.of(), new Line(null, null)))) {
            assertThatThrownBy(() -> Cbor.readMessage(Cbor.write(broken), Line.class))
                    .isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void aTextThatRepeatsIsHeldOnce() throws IOException {
        byte[] bytes = Cbor.write(new Line(List.of("a name", "a name"), null));

        List<String> names = Cbor.readSharingTexts(new ByteArrayInputStream(bytes), Line.class)
                .names();

        assertThat(names.getFirst()).isEqualTo("a name").isSameAs(names.getLast());
    }

    @Test
    void halfASurrogatePairIsReplaced() {
        assertThat(Cbor.read(Cbor.write("a\ud83d"), String.class)).isEqualTo("a\ufffd");
    }

    record Line(List<String> names, @Nullable Line next) {}
}
