package org.reachline.model.canonical;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.reachline.model.task.CheckOptions;

/**
 * Hashes of what a task asks, by which tasks that ask some of the same find each other. They steer, and never give an answer.
 *
 * @param count stands for the task without its claims, and the options that can change its answer
 * @param claims one for each claim, whatever its bounds
 */
public record TaskQuestions(long count, List<Long> claims) {
    /** Those of a task that is not shared. */
    public static final TaskQuestions NONE = new TaskQuestions(0, List.of());

    public static TaskQuestions of(TaskBytes task, CheckOptions options) {
        return new TaskQuestions(
                Hashes.of(hash(task.plain()), hash(options.decisive().getBytes(StandardCharsets.UTF_8))),
                task.claims().stream()
                        .map(ClaimReader::withoutBounds)
                        .map(TaskQuestions::hash)
                        .toList());
    }

    /** Returns the questions of the same task with only the claims of these indexes. */
    public TaskQuestions asking(List<Integer> indexes) {
        return new TaskQuestions(count, indexes.stream().map(claims::get).toList());
    }

    /**
     * Returns the first of some runs that judges the most of these claims, if any judges one. A task without claims is served
     * by every run that has its count.
     */
    public <T> Optional<T> bestServedBy(Collection<T> runs, Function<T, TaskQuestions> questions) {
        ToIntFunction<T> shared = run -> Sets.intersection(Set.copyOf(claims), Set.copyOf(questions.apply(run).claims))
                .size();
        return runs.stream()
                .filter(run -> questions.apply(run).count == count)
                .filter(run -> claims.isEmpty() || shared.applyAsInt(run) > 0)
                .max(Comparator.comparingInt(shared));
    }

    private static long hash(byte[] bytes) {
        return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
    }
}
