package org.reachline.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class CborTest {
    @Test
    void aCountOfThousandsOfDigitsIsReadBack() {
        BigInteger count = BigInteger.TEN.pow(7_000);

        assertThat(Cbor.read(Cbor.write(count), BigInteger.class)).isEqualTo(count);
    }
}
