package org.reachline.decide;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.UnkeptInstance;

/** All that a check of one whole model judges, without what the model's {@code allow} lines waive. Immutable. */
public final class ModelQuestions {
    private final ParsedModel parsed;
    private final List<Question> all = new ArrayList<>();
    private final Supplier<Long> digest = Suppliers.memoize(this::hashOfNames);

    public ModelQuestions(ParsedModel parsed) {
        this.parsed = parsed;
        IntStream.range(0, model().configurations().size()).forEach(this::addConfiguration);
        parsed.requiredEvents().stream()
                .filter(event -> !event.drivers().isEmpty())
                .forEach(event -> addUnlessAllowed(new Question.NoLostEvent(event), Allowance.NO_EVENT_LOST));
        KeepLoss.in(model())
                .forEach(loss -> addUnlessAllowed(new Question.NoKeepLoss(loss), Allowance.KEEP_ALL_LOSES_NOTHING));
        for (UnkeptInstance instance : parsed.unkeptInstances()) {
            addUnlessAllowed(
                    new Question.NothingToKeep(instance, KeepLoss.harmless(model(), instance)), Allowance.NOT_KEPT);
        }
        for (int index = 0; index < properties().size(); index++) {
            all.add(new Question.PropertyHolds(index));
            if (claim(index).canBeVacuous()) {
                all.add(new Question.NeverTriggered(index));
            }
        }
    }

    private void addConfiguration(int index) {
        all.add(new Question.NeverEntered(index));
        IntStream.range(0, model().configurations().get(index).invariants().size())
                .forEach(invariant -> all.add(new Question.InvariantHolds(index, invariant)));
        all.add(new Question.NoDeadlock(index));
        addUnlessAllowed(new Question.NoStandstill(index), Allowance.NO_STANDSTILL);
        addUnlessAllowed(new Question.NoTimeLock(index), Allowance.NO_TIME_LOCK);
        addUnlessAllowed(new Question.NoSwitchOnlyState(index), Allowance.SWITCH_ONLY);
        addUnlessAllowed(new Question.NoZeroTimeCycle(index), Allowance.ZERO_TIME_CYCLE);
    }

    private void addUnlessAllowed(Question.Local question, Allowance waiver) {
        if (!allows(waiver, question.configuration())) {
            all.add(question);
        }
    }

    public ParsedModel parsed() {
        return parsed;
    }

    public Model model() {
        return parsed.model();
    }

    public List<Question> all() {
        return Collections.unmodifiableList(all);
    }

    /** Is equal for two builds only if they number the questions, the places and the transitions of a model alike. */
    long digest() {
        return digest.get();
    }

    private long hashOfNames() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        Consumer<String> name = text -> hasher.putInt(text.length()).putUnencodedChars(text);
        for (Configuration net : model().configurations()) {
            name.accept(net.name());
            net.places().forEach(place -> name.accept(place.name()));
            net.transitions().forEach(transition -> name.accept(transition.name()));
        }
        model().switches().forEach(change -> name.accept(change.name()));
        for (Question question : all) {
            name.accept(question.getClass().getSimpleName() + " of " + subjectOf(question));
            name.accept(
                    switch (question) {
                        case Question.InvariantHolds(int where, int index) ->
                            model().configurations()
                                    .get(where)
                                    .invariants()
                                    .get(index)
                                    .name();
                        case Question.NoLostEvent lost -> lost.event().input();
                        case Question.NoKeepLoss keep -> keep.loss().change().name();
                        case Question.NothingToKeep keep ->
                            keep.instance().change().name() + " "
                                    + keep.instance().firstPlace();
                        default -> "";
                    });
        }
        return hasher.hash().asLong();
    }

    /** A local property comes once for each configuration that has it. */
    public List<Property> properties() {
        return parsed.properties();
    }

    public Claim claim(int property) {
        return properties().get(property).claim();
    }

    /** Is equal for a property's copies in all configurations. */
    public List<String> familyOf(int property) {
        return List.of(
                properties().get(property).name(), properties().get(property).family());
    }

    /** Whether a property is a {@code leads to} with {@code after}. */
    public boolean hasLeast(int property) {
        return claim(property) instanceof Claim.LeadsTo leads && leads.least() != Claim.LeadsTo.NO_LEAST;
    }

    /** Returns the property or the configuration that a question is about. */
    String subjectOf(Question question) {
        return switch (question) {
            case Question.Local local ->
                "configuration "
                        + model().configurations().get(local.configuration()).name();
            case Question.PropertyHolds(int index) -> properties().get(index).title();
            case Question.NeverTriggered(int index) ->
                "the trigger of " + properties().get(index).title();
        };
    }

    /** Whether the model says {@code allow deadlock} in a configuration. */
    public boolean isPlannedEnd(int configuration) {
        return parsed.findingRules()
                .isPlannedEnd(model().configurations().get(configuration).name());
    }

    /**
     * Whether a model cannot pass while the question is open. Any other is about a warning that the model does not deny, a planned
     * end, or what {@code --only} leaves out. It is worth an answer only if that comes cheaply.
     */
    public boolean isRequired(Question question) {
        return switch (question) {
            case Question.InvariantHolds(int where, int index) ->
                model().configurations().get(where).invariants().get(index).judged();
            case Question.NoDeadlock(int configuration) -> !allows(Allowance.DEADLOCK, configuration);
            case Question.NeverTriggered _ -> denies(Allowance.VACUOUS_PROPERTY);
            case Question.NothingToKeep _ -> denies(Allowance.NOT_KEPT);
            case Question.NoSwitchOnlyState _ -> denies(Allowance.SWITCH_ONLY);
            case Question.NoZeroTimeCycle _ -> denies(Allowance.ZERO_TIME_CYCLE);
            default -> true;
        };
    }

    /** Whether the model is at fault if the question fails. */
    public boolean isFindingIfFailed(Question question) {
        return isRequired(question)
                && !(question instanceof Question.NeverEntered || question instanceof Question.NeverTriggered);
    }

    public boolean denies(Allowance warning) {
        return parsed.findingRules().denied().contains(warning);
    }

    public boolean allows(Allowance what, int configuration) {
        return parsed.findingRules()
                .allows(what, model().configurations().get(configuration).name());
    }
}
