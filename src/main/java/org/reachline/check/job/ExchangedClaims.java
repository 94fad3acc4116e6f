package org.reachline.check.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.check.exchange.ClaimExchange;
import org.reachline.check.exchange.QuestionSetting;
import org.reachline.check.exchange.TaskQuestion;
import org.reachline.check.exchange.TaskRegion;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.task.Verdict;

/**
 * Takes the claims about a counted model's whole graph to their verdicts, by rounds of further questions to its tasks. Mostly the
 * tasks have answered all that is needed with their counts. Not thread-safe.
 */
final class ExchangedClaims {
    private final Model model;
    private final List<Property> properties;
    private final TaskPlan agenda;
    private final List<PartAnswer> cover;

    /** By the index of their claims. */
    private final Map<Integer, ClaimExchange> open;

    private final Map<Integer, Verdict> verdicts = new HashMap<>();

    /** Nearest first. */
    private final Map<TaskRegion, ModelPart> parts = new LinkedHashMap<>();

    private final Map<TaskQuestion, Verdict> known = new HashMap<>();
    private @Nullable String whyUnanswered;

    /** The answers cover the model's graph. */
    ExchangedClaims(List<Property> properties, TaskPlan agenda, List<PartAnswer> cover) {
        this.properties = properties;
        PartClaims claims = agenda.claims();
        model = claims.model();
        open = new TreeMap<>(claims.exchanges());
        this.agenda = agenda;
        this.cover = cover;
        if (!open.isEmpty()) {
            takeCover();
        }
    }

    /** Also judges the property with this index, which no task has been asked about. */
    void add(int index) {
        if (parts.isEmpty()) {
            takeCover();
        }
        open.put(
                index,
                new ClaimExchange(
                        model, properties.get(index).claim(), agenda.groups().possibleRegions()));
    }

    private void takeCover() {
        List<Integer> entries = cover.stream()
                .flatMap(answer -> answer.part().entries().stream())
                .toList();
        Map<Integer, Integer> ranks = new HashMap<>();
        agenda.routesTo(entries).lastExits().keySet().forEach(entry -> ranks.put(entry, ranks.size()));
        // The initial entry is not among those.
        cover.stream()
                .sorted(Comparator.comparingInt(answer -> answer.part().entries().stream()
                        .mapToInt(entry -> ranks.getOrDefault(entry, -1))
                        .min()
                        .orElseThrow()))
                .forEach(answer -> {
                    parts.put(agenda.groups().regionOf(answer.part().entries()), answer.part());
                    known.putAll(agenda.claims().firstAnswers(answer));
                });
    }

    /** Returns the next round, once each question of the last has been answered or given up. There is none when all is done. */
    List<FollowUps.Question> nextRound() {
        Map<QuestionSetting, Map<TaskQuestion, String>> asked = new LinkedHashMap<>();
        List<TaskRegion> regions = List.copyOf(parts.keySet());
        open.entrySet().removeIf(claim -> {
            ClaimExchange.Standing standing = claim.getValue().judge(regions, known);
            verdicts.put(claim.getKey(), standing.verdict());
            standing.open()
                    .forEach(question -> asked.computeIfAbsent(question.setting(), _ -> new LinkedHashMap<>())
                            .putIfAbsent(
                                    question, properties.get(claim.getKey()).title()));
            return standing.open().isEmpty();
        });
        return asked.entrySet().stream()
                .map(task -> put(task.getKey(), task.getValue()))
                .toList();
    }

    /** Returns the verdicts so far, by the index of their claims. A trace begins at some entry. */
    Map<Integer, Verdict> verdicts() {
        return verdicts;
    }

    Optional<String> whyUnanswered() {
        return Optional.ofNullable(whyUnanswered);
    }

    private FollowUps.Question put(QuestionSetting setting, Map<TaskQuestion, String> titles) {
        Set<TaskQuestion> questions = titles.keySet();
        List<Claim> claims = questions.stream().map(TaskQuestion::claim).toList();
        ModelPart counted = setting.isPlain() ? parts.get(setting.region()) : null;
        return new FollowUps.Question(
                () -> counted == null ? ModelPart.of(setting.task(model, claims)) : counted.asking(claims),
                answer -> Streams.forEachPair(
                        questions.stream(),
                        answer.verdicts().stream(),
                        (question, verdict) -> known.put(question, counted == null ? setting.lift(verdict) : verdict)),
                cause -> {
                    whyUnanswered = requireNonNullElse(whyUnanswered, cause);
                    questions.forEach(question -> known.putIfAbsent(question, Verdict.UNDECIDED));
                },
                List.copyOf(titles.values()));
    }
}
