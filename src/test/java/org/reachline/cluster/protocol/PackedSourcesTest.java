package org.reachline.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.cluster.TooLargeException;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.store.Cbor;

class PackedSourcesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anyFilesComeBackAsTheyWere() {
        for (int round = 0; round < 100; round++) {
            Sources sources = randomSources().withAgainst(random.nextBoolean() ? randomSources() : null);
            PackedSources packed = Cbor.read(Cbor.write(PackedSources.of(sources)), PackedSources.class);
            packed.requireWellFormed();
            assertThat(packed.unpack()).isEqualTo(sources);
        }
    }

    /** If this fails, a key that is used again after an upgrade would be refused as that of another job. */
    @Test
    void theFingerprintIsThatOfStoredJobs() {
        byte[] text = new byte[1 << 20];
        new Random(1).nextBytes(text);
        Sources old = new Sources("a", Map.of("a", Arrays.copyOf(text, 100_000)));
        Sources sources = new Sources("a", Map.of("a", text, "b", new byte[300_000]), Map.of("c", "b"), old);
        assertThat(PackedSources.of(sources).fingerprint())
                .isEqualTo("8ad190ce358f0928481afea1b57a934093e202bf6bbff2ce329219408ef3e773");
    }

    @Test
    void filesPastTheLimitAreRefusedHoweverWellTheyCompress() {
        PackedSources bomb = PackedSources.of(new Sources("m", Map.of("m", new byte[33 << 20])));
        assertThatThrownBy(bomb::requireFits).isInstanceOf(TooLargeException.class);
        assertThatThrownBy(bomb::unpack).isInstanceOf(ModelException.class).hasMessageContaining("32 MiB");
    }

    @Test
    void aPartUnderAnotherPartsDigestIsRefused() {
        SourcePart forged = new SourcePart(SourcePart.of(Packed.of(new byte[1])).digest(), Packed.of(new byte[2]));
        assertThatThrownBy(new PackedSources("f", List.of(forged))::requireWellFormed)
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void partsThatMakeNoFilesAreAnInvalidModel() {
        List<SourcePart> whole =
                PackedSources.of(new Sources("m", Map.of("m", new byte[9]))).parts();
        SourcePart tooShort = SourcePart.of(Packed.of(new byte[8]));
        SourcePart noFrame = SourcePart.of(new Packed(new byte[] {1, 2, 3}));
        for (List<SourcePart> parts :
                List.of(whole.subList(0, 1), whole.reversed(), List.of(whole.getFirst(), tooShort), List.of(noFrame))) {
            assertThatThrownBy(new PackedSources("f", parts)::unpack).isInstanceOf(ModelException.class);
        }
    }

    private Sources randomSources() {
        Map<String, byte[]> files = new HashMap<>();
        for (int file = random.nextInt(6); file > 0; file--) {
            byte[] bytes = new byte[random.nextInt(1 << random.nextInt(20))];
            if (random.nextBoolean()) {
                random.nextBytes(bytes);
            }
            files.put("f" + random.nextInt(100), bytes);
        }
        return new Sources("f1", files, random.nextBoolean() ? Map.of() : Map.of("a", "b"));
    }
}
