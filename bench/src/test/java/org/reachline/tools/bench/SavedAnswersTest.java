package org.reachline.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedAnswersTest {
    @Test
    void noAnswerIsLostToAMissingLineFeed(@TempDir Path folder) throws IOException {
        String answer = "{\"model\": \"%s\", \"status\": \"invalid\"}";
        Path file = Files.writeString(folder.resolve("answers.jsonl"), answer.formatted("a") + answer.formatted("b"));

        SavedAnswers.read(file, true).offerInvalid("c", "test");

        assertThat(Files.readAllLines(file)).hasSize(2);
        SavedAnswers saved = SavedAnswers.read(file, false);
        assertThat(saved.isInvalid("b")).contains(true);
        assertThat(saved.isInvalid("c")).contains(true);
    }
}
