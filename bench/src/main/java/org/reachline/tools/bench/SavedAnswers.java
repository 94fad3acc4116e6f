package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers from earlier runs, one JSON object a line, in the form that {@code check --json} prints. An answer that is in
 * the file is never replaced. Not thread-safe.
 */
public final class SavedAnswers {
    /** Version 1 has no properties. */
    private static final int VERSION = 2;

    private final Map<String, ComparedAnswer> byModel = new HashMap<>();
    private final Set<String> invalid = new HashSet<>();
    private final @Nullable Path saveTo;

    private SavedAnswers(@Nullable Path saveTo) {
        this.saveTo = saveTo;
    }

    public static SavedAnswers none() {
        return new SavedAnswers(null);
    }

    /** Reads the file. If {@code save} is set it may be absent, and answers that it lacks will be added to it. */
    public static SavedAnswers read(Path file, boolean save) throws IOException {
        SavedAnswers answers = new SavedAnswers(save ? file : null);
        if (save && Files.notExists(file)) {
            return answers;
        }
        List<JsonNode> all = ComparedAnswer.JSON
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(Files.readAllBytes(file))
                .readAll();
        for (JsonNode saved : all) {
            checkArgument(
                    saved.path("version").asInt(VERSION) <= VERSION, "%s is of a later version than %s", file, VERSION);
            if (saved.hasNonNull("states")) {
                answers.byModel.putIfAbsent(
                        saved.path("model").asText(), ComparedAnswer.JSON.treeToValue(saved, ComparedAnswer.class));
            } else if (saved.path("status").asText().equals(CheckRun.INVALID)) {
                answers.invalid.add(saved.path("model").asText());
            }
        }
        return answers;
    }

    /** Tells whether the answer is the saved one, or nothing if none was saved for the model. */
    Optional<Boolean> agreement(String model, ComparedAnswer answer) {
        return find(model)
                .map(answer::agreesWith)
                .or(() -> invalid.contains(model) ? Optional.of(false) : Optional.empty());
    }

    /** Tells whether the model was saved as invalid, or nothing if nothing was saved for it. */
    Optional<Boolean> isInvalid(String model) {
        return has(model) ? Optional.of(invalid.contains(model)) : Optional.empty();
    }

    Optional<ComparedAnswer> find(String model) {
        return Optional.ofNullable(byModel.get(model));
    }

    /** Saves the answer if saving is on and there is none for this model yet. */
    void offer(String model, ComparedAnswer answer, String source) throws IOException {
        if (saveTo != null && !has(model)) {
            byModel.put(model, answer);
            append(saveTo, model, source, ComparedAnswer.JSON.valueToTree(answer));
        }
    }

    /** Saves that the model is invalid, on the same terms. */
    void offerInvalid(String model, String source) throws IOException {
        if (saveTo != null && !has(model)) {
            invalid.add(model);
            append(saveTo, model, source, ComparedAnswer.JSON.createObjectNode().put("status", CheckRun.INVALID));
        }
    }

    private boolean has(String model) {
        return byModel.containsKey(model) || invalid.contains(model);
    }

    private static void append(Path file, String model, String source, ObjectNode result) throws IOException {
        ObjectNode line = ComparedAnswer.JSON
                .createObjectNode()
                .put("version", VERSION)
                .put("model", model)
                .put("source", source);
        line.setAll(result);
        String start = Files.notExists(file) || endsALine(file) ? "" : "\n";
        Files.writeString(file, start + line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private static boolean endsALine(Path file) throws IOException {
        long size = Files.size(file);
        return size == 0 || MoreFiles.asByteSource(file).slice(size - 1, 1).read()[0] == '\n';
    }
}
