package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Progress;
import org.reachline.semantics.warning.Warning;

/** What a user gets back for one model. Jackson reads and writes it in the documented JSON form. It holds no map, so that it can be turned from CBOR into JSON without being decoded. */
@JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXISTING_PROPERTY,
        property = "status",
        visible = true)
@JsonSubTypes({
    @JsonSubTypes.Type(value = Result.Complete.class, name = "complete"),
    @JsonSubTypes.Type(value = Result.Stopped.class, name = "stopped"),
    @JsonSubTypes.Type(
            value = Result.Pending.class,
            names = {"queued", "running"}),
    @JsonSubTypes.Type(
            value = Result.Unanswered.class,
            names = {"invalid", "refused", "failed", "cancelled"})
})
@JsonPropertyOrder({"model", "job", "status"})
public sealed interface Result {
    String model();

    String job();

    @JsonProperty
    Status status();

    /** Is null unless the model was compared with an old one. */
    default @Nullable RevisionComparison against() {
        return null;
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
            JobWork work,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against)
            implements Result {
        public Complete {
            properties = Objects.requireNonNullElse(properties, List.of());
            undecided = Objects.requireNonNullElse(undecided, List.of());
        }

        @Override
        public Status status() {
            return Status.COMPLETE;
        }

        /** Returns the same result, which says that the graph it was to keep is missing. */
        public Complete withoutGraph() {
            return withWork(work.withoutGraph());
        }

        public Complete withWork(JobWork other) {
            return new Complete(
                    model,
                    job,
                    states,
                    edges,
                    deadlock,
                    configurations,
                    properties,
                    undecided,
                    warnings,
                    other,
                    against);
        }

        /** Returns those of all configurations, and then those of the properties. */
        public List<Counterexample> counterexamples() {
            return Stream.concat(
                            configurations.stream().flatMap(configuration -> configuration.counterexamples().stream()),
                            propertyFailures().flatMap(failure -> Stream.ofNullable(failure.counterexample())))
                    .toList();
        }

        /** Returns the names of the configurations that have a state. */
        public Set<String> entered() {
            return configurations.stream()
                    .filter(one -> one.states().signum() > 0)
                    .map(ConfigurationResult::name)
                    .collect(Collectors.toSet());
        }

        /** Returns the names that the undecided would have as findings. */
        public List<String> undecidedNames() {
            return undecided.stream().map(open -> open.asFinding().name()).toList();
        }

        public Stream<PropertyResult> propertyFailures() {
            return properties.stream().flatMap(PropertyResult::failures);
        }

        public List<PropertyResult> failedProperties() {
            return properties.stream().filter(property -> !property.holds()).toList();
        }
    }

    /** The first counterexample of a job that was told to fail fast. */
    @JsonIgnoreProperties(value = "status", allowGetters = true)
    record Stopped(
            String model,
            String job,
            Counterexample counterexample,
            JobWork work,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against)
            implements Result {
        public Stopped(String model, String job, Counterexample counterexample, JobWork work) {
            this(model, job, counterexample, work, null);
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
            String error)
            implements Result {
        public Pending(String model, String job, Status status, Progress progress) {
            this(model, job, status, progress, null);
        }
    }

    /**
     * A job that has ended with no verdict: it is invalid, refused, failed or cancelled.
     *
     * @param counterexamples those that a failed job had found and replayed
     */
    record Unanswered(
            String model,
            String job,
            Status status,
            String error,
            List<Counterexample> counterexamples,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            RevisionComparison against)
            implements Result {
        public Unanswered(String model, String job, Status status, String error, List<Counterexample> counterexamples) {
            this(model, job, status, error, counterexamples, null);
        }

        public Unanswered {
            counterexamples = Objects.requireNonNullElse(counterexamples, List.of());
        }

        public Unanswered(String model, String job, Status status, String error) {
            this(model, job, status, error, List.of());
        }

        public static Unanswered cancelled(String model, String job) {
            return new Unanswered(model, job, Status.CANCELLED, "the job was cancelled");
        }
    }
}
