package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.LeftOut;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.semantics.warning.Warning;

/** What a user gets back for one model. Jackson reads and writes it in the documented JSON form. Its only maps are {@code constants} and {@code times}, so that it can be turned from CBOR into JSON without being decoded. */
@JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXISTING_PROPERTY,
        property = "status",
        visible = true)
@JsonSubTypes({
    @JsonSubTypes.Type(value = Result.Complete.class, name = "complete"),
    @JsonSubTypes.Type(value = Result.Decided.class, name = "decided"),
    @JsonSubTypes.Type(value = Result.Stopped.class, name = "stopped"),
    @JsonSubTypes.Type(
            value = Result.Pending.class,
            names = {"queued", "running"}),
    @JsonSubTypes.Type(
            value = Result.Unanswered.class,
            names = {"invalid", "refused", "failed", "cancelled"})
})
@JsonPropertyOrder({"model", "job", "status", "constants", "times"})
public sealed interface Result {
    String model();

    String job();

    @JsonProperty
    Status status();

    /** Is null unless the model was compared with an old one. */
    default @Nullable RevisionComparison against() {
        return null;
    }

    /** See {@link ConstantSettings}. */
    Map<String, Integer> constants();

    Map<String, String> times();

    default ConstantSettings settings() {
        return new ConstantSettings(constants(), times());
    }

    default Result withSettings(ConstantSettings values) {
        return labelled(UnaryOperator.identity(), against(), values);
    }

    /** Leaves a result that has no {@link JobWork} as it is. */
    default Result withCost(long cpuMillis, long startedMillis) {
        return labelled(work -> work.costing(cpuMillis, startedMillis), against(), settings());
    }

    /** Returns the same findings with other work, another comparison and other settings, as far as this kind of result has those. */
    Result labelled(UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values);

    /** A result that gives a verdict on each requirement, or lists it as undecided. */
    sealed interface Judged extends Result {
        List<? extends ConfigurationVerdict> configurations();

        List<PropertyResult> properties();

        List<Undecided> undecided();

        List<Warning> warnings();

        /** Returns the kinds of warning of which the model may have more than are listed. */
        List<String> unjudgedWarnings();

        default boolean leavesUnjudged(Warning.Kind kind) {
            return unjudgedWarnings().contains(kind.allowance().word());
        }

        JobWork work();

        /** Is null unless the check was confined by {@code --only}. */
        @Nullable
        LeftOut leftOut();

        /** Returns the same result with other properties, other things undecided, and another comparison. */
        Judged with(List<PropertyResult> judged, List<Undecided> open, @Nullable RevisionComparison comparison);

        /** Returns a result that says what it leaves out, and lacks the configurations in which nothing is judged. */
        Judged leavingOut(LeftOut left);

        /** Returns those of all configurations, and then those of the properties. */
        default List<Counterexample> counterexamples() {
            return Stream.concat(
                            configurations().stream()
                                    .flatMap(configuration -> configuration.counterexamples().stream()),
                            propertyFailures().flatMap(failure -> Stream.ofNullable(failure.counterexample())))
                    .toList();
        }

        /** Returns the names of the configurations that are known to have a state. */
        default Set<String> entered() {
            return configurations().stream()
                    .filter(ConfigurationVerdict::surelyEntered)
                    .map(ConfigurationVerdict::name)
                    .collect(Collectors.toSet());
        }

        /** Returns the names that the undecided would have as findings. */
        default List<String> undecidedNames() {
            return undecided().stream().map(open -> open.asFinding().name()).toList();
        }

        default Stream<PropertyResult> propertyFailures() {
            return properties().stream().flatMap(PropertyResult::failures);
        }

        default List<PropertyResult> failedProperties() {
            return properties().stream().filter(property -> !property.holds()).toList();
        }
    }

    /**
     * The verdict on the whole state graph.
     *
     * @param edges null where composition cannot give them
     * @param properties empty in a stored result that is older than they are
     * @param undecided what is missing from the properties, in some configurations or in all
     */
    @JsonIgnoreProperties(value = "status", allowGetters = true)
    record Complete(
            String model,
            String job,
            BigInteger states,
            @Nullable BigInteger edges,
            boolean deadlock,
            List<ConfigurationResult> configurations,
            List<PropertyResult> properties,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Undecided> undecided,
            List<Warning> warnings,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unjudgedWarnings,
            JobWork work,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LeftOut leftOut)
            implements Judged {

        public Complete {
            constants = Objects.requireNonNullElse(constants, Map.of());
            times = Objects.requireNonNullElse(times, Map.of());
            properties = Objects.requireNonNullElse(properties, List.of());
            unjudgedWarnings = Objects.requireNonNullElse(unjudgedWarnings, List.of());
            undecided = Objects.requireNonNullElse(undecided, List.of());
        }

        @Override
        public Status status() {
            return Status.COMPLETE;
        }

        @Override
        public Complete with(
                List<PropertyResult> judged, List<Undecided> open, @Nullable RevisionComparison comparison) {
            return copy(deadlock, configurations, judged, open, work, comparison, settings(), leftOut);
        }

        @Override
        public Complete labelled(
                UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values) {
            return copy(
                    deadlock, configurations, properties, undecided, change.apply(work), comparison, values, leftOut);
        }

        @Override
        public Complete leavingOut(LeftOut left) {
            List<ConfigurationResult> rows = judgedAmong(configurations, left);
            boolean stuck = rows.stream().anyMatch(ConfigurationResult::hasDeadlock);
            return copy(stuck, rows, properties, undecided, work, against, settings(), left);
        }

        public Complete withConfigurations(List<ConfigurationResult> others) {
            return copy(deadlock, others, properties, undecided, work, against, settings(), leftOut);
        }

        /** Returns the same result, which says that the graph it was to keep is missing. */
        public Complete withoutGraph() {
            return labelled(JobWork::withoutGraph, against, settings());
        }

        private Complete copy(
                boolean stuck,
                List<ConfigurationResult> rows,
                List<PropertyResult> judged,
                List<Undecided> open,
                JobWork spent,
                @Nullable RevisionComparison comparison,
                ConstantSettings values,
                @Nullable LeftOut left) {
            return new Complete(
                    model,
                    job,
                    states,
                    edges,
                    stuck,
                    rows,
                    judged,
                    open,
                    warnings,
                    unjudgedWarnings,
                    spent,
                    comparison,
                    values.constants(),
                    values.times(),
                    left);
        }
    }

    /**
     * The verdicts on a model whose states are not all counted.
     *
     * @param deadlock null if none was found, and that is open in some configuration
     * @param undecided all that is open. It is no pass.
     * @param error the limit that the count has met, if counts were asked for
     */
    @JsonIgnoreProperties(value = "status", allowGetters = true)
    record Decided(
            String model,
            String job,
            @Nullable Boolean deadlock,
            List<DecidedConfiguration> configurations,
            List<PropertyResult> properties,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Undecided> undecided,
            List<Warning> warnings,
            List<String> unjudgedWarnings,
            JobWork work,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String error,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LeftOut leftOut)
            implements Judged {

        public Decided {
            constants = Objects.requireNonNullElse(constants, Map.of());
            times = Objects.requireNonNullElse(times, Map.of());
            undecided = Objects.requireNonNullElse(undecided, List.of());
        }

        @Override
        public Status status() {
            return Status.DECIDED;
        }

        /** Returns null if none has one, and that is open in some. */
        public static @Nullable Boolean anyDeadlock(List<DecidedConfiguration> rows) {
            if (rows.stream().anyMatch(DecidedConfiguration::hasDeadlock)) {
                return true;
            }
            return rows.stream().anyMatch(row -> row.deadlock() == null) ? null : Boolean.FALSE;
        }

        @Override
        public Decided with(
                List<PropertyResult> judged, List<Undecided> open, @Nullable RevisionComparison comparison) {
            return copy(deadlock, configurations, judged, open, work, comparison, settings(), leftOut);
        }

        @Override
        public Decided labelled(
                UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values) {
            return copy(
                    deadlock, configurations, properties, undecided, change.apply(work), comparison, values, leftOut);
        }

        @Override
        public Decided leavingOut(LeftOut left) {
            List<DecidedConfiguration> rows = judgedAmong(configurations, left);
            return copy(anyDeadlock(rows), rows, properties, undecided, work, against, settings(), left);
        }

        public Decided withConfigurations(List<DecidedConfiguration> others) {
            return copy(deadlock, others, properties, undecided, work, against, settings(), leftOut);
        }

        private Decided copy(
                @Nullable Boolean stuck,
                List<DecidedConfiguration> rows,
                List<PropertyResult> judged,
                List<Undecided> open,
                JobWork spent,
                @Nullable RevisionComparison comparison,
                ConstantSettings values,
                @Nullable LeftOut left) {
            return new Decided(
                    model,
                    job,
                    stuck,
                    rows,
                    judged,
                    open,
                    warnings,
                    unjudgedWarnings,
                    spent,
                    error,
                    comparison,
                    values.constants(),
                    values.times(),
                    left);
        }
    }

    /**
     * The first counterexample of a job that was told to fail fast.
     *
     * @param verdicts what its progress had shown, if anything
     */
    @JsonIgnoreProperties(value = "status", allowGetters = true)
    record Stopped(
            String model,
            String job,
            Counterexample counterexample,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            VerdictsSoFar verdicts,

            JobWork work,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times)
            implements Result {
        public Stopped {
            constants = Objects.requireNonNullElse(constants, Map.of());
            times = Objects.requireNonNullElse(times, Map.of());
        }

        public Stopped(String model, String job, Counterexample counterexample, JobWork work) {
            this(model, job, counterexample, null, work, null, Map.of(), Map.of());
        }

        public Stopped showing(Counterexample found, @Nullable VerdictsSoFar shown) {
            return new Stopped(model, job, found, shown, work, against, constants, times);
        }

        @Override
        public Stopped labelled(
                UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values) {
            return new Stopped(
                    model,
                    job,
                    counterexample,
                    verdicts,
                    change.apply(work),
                    comparison,
                    values.constants(),
                    values.times());
        }

        @Override
        public Status status() {
            return Status.STOPPED;
        }
    }

    /**
     * A job that is queued or running.
     *
     * @param error why a command could follow it no further
     */
    record Pending(
            String model,
            String job,
            Status status,
            Progress progress,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String error,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times)
            implements Result {
        public Pending {
            constants = Objects.requireNonNullElse(constants, Map.of());
            times = Objects.requireNonNullElse(times, Map.of());
        }

        public Pending(String model, String job, Status status, Progress progress, @Nullable String error) {
            this(model, job, status, progress, error, Map.of(), Map.of());
        }

        public Pending(String model, String job, Status status, Progress progress) {
            this(model, job, status, progress, null);
        }

        @Override
        public Pending labelled(
                UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values) {
            return new Pending(model, job, status, progress, error, values.constants(), values.times());
        }
    }

    /**
     * A job that has ended with no verdict: it is invalid, refused, failed or cancelled.
     *
     * @param counterexamples those that it had found and replayed
     * @param verdicts what its progress had shown, if anything
     */
    record Unanswered(
            String model,
            String job,
            Status status,
            String error,
            List<Counterexample> counterexamples,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            VerdictsSoFar verdicts,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times)
            implements Result {
        public Unanswered(String model, String job, Status status, String error, List<Counterexample> counterexamples) {
            this(model, job, status, error, counterexamples, null, null, Map.of(), Map.of());
        }

        public Unanswered {
            constants = Objects.requireNonNullElse(constants, Map.of());
            times = Objects.requireNonNullElse(times, Map.of());
            counterexamples = Objects.requireNonNullElse(counterexamples, List.of());
        }

        public Unanswered(String model, String job, Status status, String error) {
            this(model, job, status, error, List.of());
        }

        public static Unanswered cancelled(String model, String job) {
            return new Unanswered(model, job, Status.CANCELLED, "the job was cancelled");
        }

        public Unanswered showing(List<Counterexample> found, @Nullable VerdictsSoFar shown) {
            return new Unanswered(model, job, status, error, found, shown, against, constants, times);
        }

        @Override
        public Unanswered labelled(
                UnaryOperator<JobWork> change, @Nullable RevisionComparison comparison, ConstantSettings values) {
            return new Unanswered(
                    model,
                    job,
                    status,
                    error,
                    counterexamples,
                    verdicts,
                    comparison,
                    values.constants(),
                    values.times());
        }
    }

    private static <T extends ConfigurationVerdict> List<T> judgedAmong(List<T> rows, LeftOut left) {
        Set<String> unjudged = Set.copyOf(left.configurations());
        return rows.stream().filter(row -> !unjudged.contains(row.name())).toList();
    }
}
