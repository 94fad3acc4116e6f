package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.testing.Models;

class SavedFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\r", " # ünïcode → \"note\r\n"})
    void lineEndsCommentsAndAByteOrderMarkChangeNothing(String lineEnd) {
        assertThat(Models.parse("\uFEFF" + Models.PUSHER.replace("\n", lineEnd)))
                .isEqualTo(Models.parse(Models.PUSHER));
    }

    @ParameterizedTest
    @ValueSource(chars = {'\t', '\u00A0', '\u3000'})
    void anySpaceWillDo(char space) {
        assertThat(Models.parse(Models.PUSHER.replace(' ', space))).isEqualTo(Models.parse(Models.PUSHER));
    }

    @Test
    void namesInAnyScriptAreComparedInNfc() {
        Model model = Models.parse(
                "module 站 { place cafe\u0301, पूर्ण, 𠀀 transition т : caf\u00E9 -> पूर्ण } configuration C { instance _1 : 站 }");
        assertThat(model.configurations().getFirst().places())
                .map(Place::name)
                .containsExactly("_1.caf\u00E9", "_1.पूर्ण", "_1.𠀀");
    }

    @Test
    void otherEncodingsAreRefusedWithTheFix() {
        assertThatThrownBy(() -> ModelReader.read(Models.sources("\n# Größe".getBytes(ISO_8859_1))))
                .hasMessageStartingWith("main.tnces:2:5: this is not UTF-8");
        assertThatThrownBy(() -> ModelReader.read(Models.sources(Models.PUSHER.getBytes(UTF_16))))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void gzipIsRecognisedByContentAndVerified() {
        byte[] packed = Gzip.pack(Models.PUSHER.getBytes(UTF_8));
        assertThat(ModelReader.read(Models.sources(packed))).isEqualTo(Models.parse(Models.PUSHER));
        assertThatThrownBy(() -> ModelReader.read(Models.sources(Arrays.copyOf(packed, packed.length - 3))))
                .hasMessageContaining("cut short");
    }

    @Test
    void aGzipFileThatIsCutAnywhereInALaterMemberIsRefused() {
        byte[] first = Gzip.pack(Models.PUSHER.getBytes(UTF_8));
        byte[] both = Bytes.concat(first, Gzip.pack("\nproperty never : AG deadlock".getBytes(UTF_8)));
        assertThat(ModelReader.parse(Models.sources(both)).properties()).hasSize(1);
        for (int length = first.length + 1; length < both.length; length++) {
            Sources cut = Models.sources(Arrays.copyOf(both, length));
            assertThatThrownBy(() -> ModelReader.read(cut)).hasMessageContaining("cut short");
        }
    }

    @Test
    void anExtraFieldInAGzipHeaderMayHoldAnything() {
        byte[] plain = Gzip.pack(Models.PUSHER.getBytes(UTF_8));
        byte[] header = Arrays.copyOf(plain, 10);
        header[3] |= 4;
        byte[] extra = {5, 0, 'h', 'e', 'l', 'l', 'o'};
        byte[] packed = Bytes.concat(header, extra, Arrays.copyOfRange(plain, header.length, plain.length));
        assertThat(ModelReader.read(Models.sources(packed))).isEqualTo(Models.parse(Models.PUSHER));
    }

    @Test
    void onlyZerosMayFollowTheLastGzipMemberWhereverItEnds() {
        Random random = new Random(1);
        for (int length = 0; length < 1200; length++) {
            byte[] content = new byte[length];
            random.nextBytes(content);
            byte[] twice = Bytes.concat(Gzip.pack(content), Gzip.pack(content));
            assertThat(new SourceFile("m", twice).firstBytes(9999)).isEqualTo(Bytes.concat(content, content));
            SourceFile longer = new SourceFile("m", Bytes.concat(twice, new byte[] {1}));
            assertThatThrownBy(() -> longer.firstBytes(9999)).hasMessageContaining("damaged");
        }
    }

    @Test
    void zerosAfterGzipDataMeanNothing() {
        byte[] padded = Bytes.concat(Gzip.pack(Models.PUSHER.getBytes(UTF_8)), new byte[512]);
        assertThat(ModelReader.read(Models.sources(padded))).isEqualTo(Models.parse(Models.PUSHER));
    }
}
