package org.reachline.check.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.reachline.check.ConstantSettings;
import org.reachline.check.Counterexample;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.platform.store.Cbor;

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

    @Test
    void aReplyIsWrittenAsItCameAndItsTracesAreReadOnDemand() {
        List<Counterexample.Entry> trace = List.of(
                new Counterexample.Entry(3, List.of("größe.]", "b"), null), new Counterexample.Entry(0, null, "s"));
        Counterexample whole = new Counterexample(Counterexample.Kind.DEADLOCK, null, null, "Ä", trace, null);
        Counterexample leftOut =
                new Counterexample(Counterexample.Kind.INVARIANT, "i", null, "B", List.of(), "too long");
        Result result = new Result.Unanswered("模型", "job", Status.FAILED, "full", List.of(whole, leftOut, whole));
        String json = Json.write(result);

        Result reply = Json.readReply(json.getBytes(StandardCharsets.UTF_8), Result.class);
        assertThat(Findings.counterexamples(reply)).allMatch(found -> found.trace() instanceof UnreadTrace);
        assertThat(reply).isEqualTo(result);
        assertThat(Json.write(reply)).isEqualTo(json);
        String withNewField = json.replace("\"wait\":3", "\"wait\":3,\"new\":1");
        assertThat(Json.write(Json.readReply(withNewField.getBytes(StandardCharsets.UTF_8), Result.class)))
                .isEqualTo(withNewField);
    }

    @Test
    void theNamesOfConstantsKeepTheirSpellingWhenAStoredResultIsTranscoded() throws IOException {
        Result result = Result.Unanswered.cancelled("line", "j1")
                .withSettings(new ConstantSettings(Map.of("maxLead", 7), Map.of("maxLead", "70ms")));
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        Json.transcode(new ByteArrayInputStream(Cbor.write(result)), json);

        assertThat(json.toString(UTF_8))
                .contains("\"constants\":{\"maxLead\":7}", "\"times\":{\"maxLead\":\"70ms\"}")
                .isEqualTo(Json.write(result));
    }
}
