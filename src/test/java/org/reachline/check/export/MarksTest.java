package org.reachline.check.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.check.report.Json;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

class MarksTest {
    @Test
    void theStatesAreJudgedForWhatTheCheckHasLeftUndecided(@TempDir Path data) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            String decided = Json.write(
                    checker.check("model", () -> ModelReader.parse(Models.sources(Models.PUSHER)), CheckOptions.DEFAULT)
                            .result()
                            .join());
            String undecided = Json.write(List.of(
                    new Undecided("no_standstill", "Slow", Location.NONE, "no time"),
                    new Undecided("own", null, Location.NONE, "no time")));
            Result result = Json.read(
                    ("{\"undecided\":" + undecided + "," + decided.substring(1)).getBytes(UTF_8), Result.class);

            assertThat(Marks.of((Result.Complete) result, ModelReader.parse(Models.sources(Models.PUSHER)))
                            .failedProperties()
                            .entries())
                    .containsExactly(Map.entry(1, Allowance.NO_STANDSTILL));
        }
    }
}
