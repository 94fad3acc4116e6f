package org.reachline.proof.cover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.testing.Dice;

class OpenZonesTest {
    @Test
    void anExtrapolatedZoneIsClosedAndHoldsTheOldOne() {
        for (long seed = 0; seed < 3_000; seed++) {
            Dice dice = new Dice(seed);
            int rows = seed % 300 == 0 ? 70 : dice.between(2, 7);
            int[] zone = new int[rows * rows];
            for (int index = rows; index < zone.length; index++) {
                zone[index] = index / rows == index % rows ? 0 : OpenZones.INFINITE;
            }
            for (int turn = 0; turn < 3 * rows; turn++) {
                int one = dice.between(0, rows - 1);
                int other = (one + dice.between(1, rows - 1)) % rows;
                var _ = OpenZones.constrain(zone, rows, one, other, dice.between(-8, 16));
            }
            int[] wider = zone.clone();

            OpenZones.extrapolate(
                    wider,
                    rows,
                    IntStream.generate(() -> dice.between(1, 20)).limit(rows).toArray());

            int[] closed = wider.clone();
            OpenZones.close(closed, rows);
            assertThat(wider).as("seed %d", seed).isEqualTo(closed);
            assertThat(OpenZones.isWithin(zone, 0, wider, 0, zone.length)).isTrue();
        }
    }
}
