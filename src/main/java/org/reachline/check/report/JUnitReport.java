package org.reachline.check.report;

import com.ctc.wstx.stax.WstxOutputFactory;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Suppliers;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Undecided;
import org.reachline.model.ClockUnit;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.semantics.warning.Warning;

/**
 * Results as JUnit XML: a suite for each model and a case for each configuration and property. A finding is a failure, and a model
 * or property without a verdict an error. An instance is the suite of one model, and immutable.
 */
public final class JUnitReport {
    private static final String NEW_FINDINGS = "new findings";
    private static final String WHOLE_MODEL = "model";
    private static final int TOLD_IN_A_CASE = 20;

    private final Suite suite;
    private final String job;

    /** The constants that were set, in words. */
    private final String settings;

    private JUnitReport(Suite suite, String job, String settings) {
        this.settings = settings;
        this.job = job;
        this.suite = suite;
    }

    private enum Mark {
        PASSED,
        FAILURE,
        ERROR,
        SKIPPED
    }

    /** @param findings those that make it a failure */
    private record Case(
            String name,
            Mark mark,
            String message,
            String detail,
            @JsonIgnore List<Finding> findings) {
        Case(String name, Mark mark, String message, String detail) {
            this(name, mark, message, detail, List.of());
        }

        static Case failure(String name, String message, List<Counterexample> found, Supplier<Playback> playback) {
            return new Case(name, Mark.FAILURE, message, tell(found, playback), Lists.transform(found, Finding::of));
        }

        /** A known finding is skipped, and one that may be new is an error. */
        Case countingOnlyNew(RevisionComparison against) {
            if (mark != Mark.FAILURE
                    || (against.error() == null && findings.stream().anyMatch(against::isNew))) {
                return this;
            }
            Mark other = findings.stream().anyMatch(against::needsALook) ? Mark.ERROR : Mark.SKIPPED;
            return new Case(name, other, message, detail, findings);
        }
    }

    private record Suite(String name, double seconds, List<Case> cases, List<String> output) {
        Multiset<Mark> marks() {
            return EnumMultiset.create(Lists.transform(cases, Case::mark), Mark.class);
        }
    }

    /** What the head of a file must know of a suite, and the way to the rest. */
    public static final class Stored {
        private final String name;
        private final String job;
        private final String settings;
        private final Multiset<Mark> marks;
        private final Supplier<Suite> suite;

        private Stored(JUnitReport report, Supplier<Suite> suite) {
            name = report.suite.name();
            job = report.job;
            settings = report.settings;
            marks = report.suite.marks();
            this.suite = suite;
        }

        private String nameWithSettings() {
            return settings.isEmpty() ? name : name + " (" + settings + ")";
        }
    }

    /**
     * The model is asked for only if there is a counterexample to tell.
     *
     * @param newOnly whether known findings do not count, as in the exit code
     */
    public static JUnitReport of(Result result, Supplier<Model> model, boolean newOnly) {
        return of(result, () -> new ParsedModel(model.get(), List.of()), newOnly, null);
    }

    /** Also gives the job's address in the web page, if it has one. */
    public static JUnitReport of(Result result, Supplier<ParsedModel> model, boolean newOnly, @Nullable String link) {
        Supplier<Playback> playback = Suppliers.memoize(() -> new Playback(model.get()));
        Suite suite = switch (result) {
            case Result.Judged judged ->
                new Suite(
                        result.model(),
                        judged.work().seconds(),
                        Streams.concat(
                                        judged.configurations().stream().map(row -> caseOf(row, judged, playback)),
                                        judged.properties().stream()
                                                .map(property -> caseOf(property, result.against(), playback)),
                                        judged.undecided().stream().map(JUnitReport::caseOf),
                                        failedCount(judged),
                                        leftOut(judged))
                                .toList(),
                        judged.warnings().stream().map(Warning::toString).toList());
            case Result.Stopped stopped -> {
                Counterexample found = stopped.counterexample();
                Case only = Case.failure(
                        Objects.requireNonNullElse(found.configuration(), WHOLE_MODEL),
                        Endings.title(found),
                        List.of(found),
                        playback);
                yield new Suite(result.model(), stopped.work().seconds(), List.of(only), List.of());
            }
            case Result.Pending pending ->
                withoutVerdict(result, Objects.requireNonNullElse(pending.error(), "no verdict yet"), playback);
            case Result.Unanswered unanswered -> withoutVerdict(result, unanswered.error(), playback);
        };
        RevisionComparison against = result.against();
        if (against != null) {
            List<Case> cases = new ArrayList<>(suite.cases());
            if (newOnly) {
                cases.replaceAll(test -> test.countingOnlyNew(against));
            }
            cases.addFirst(caseOf(against, result, playback));
            List<String> output = new ArrayList<>(AgainstText.details(against));
            output.addAll(suite.output());
            suite = new Suite(suite.name(), suite.seconds(), cases, output);
        } else if (newOnly) {
            List<Case> cases = new ArrayList<>(suite.cases());
            AgainstText.lackOfOldModel(result)
                    .ifPresent(cause -> cases.addFirst(new Case(NEW_FINDINGS, Mark.ERROR, cause, cause)));
            suite = new Suite(suite.name(), suite.seconds(), cases, suite.output());
        }
        List<String> output = Streams.concat(
                        Stream.ofNullable(link).map(address -> "Job " + result.job() + ": " + address),
                        VerdictText.conditions(result).stream(),
                        suite.output().stream())
                .toList();
        return new JUnitReport(
                new Suite(suite.name(), suite.seconds(), suite.cases(), output),
                result.job(),
                Wording.settings(result.settings().written()));
    }

    /** Returns the suite of a model of which a command has no result to show. */
    public static JUnitReport ofError(String model, String job, String error) {
        return new JUnitReport(
                new Suite(model, 0, List.of(new Case(WHOLE_MODEL, Mark.ERROR, error, error)), List.of()), job, "");
    }

    /** Hands the bulk of this suite to a store of texts, which is asked for it once. */
    public Stored storeIn(Function<String, Supplier<String>> store) {
        Supplier<String> text = store.apply(Json.write(suite));
        return new Stored(this, () -> Json.readOwn(text.get(), Suite.class));
    }

    /** Returns one file for a few models. */
    public static byte[] toXml(List<JUnitReport> reports) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writeXml(
                reports.stream()
                        .map(report -> new Stored(report, () -> report.suite))
                        .toList(),
                bytes);
        return bytes.toByteArray();
    }

    /** Writes one file, a model at a time. Those of one name get their constants too, and if need be their jobs' ids, since a reader may keep only one case of a name. */
    public static void writeXml(List<Stored> reports, OutputStream out) {
        Multiset<String> names = HashMultiset.create(Lists.transform(reports, report -> report.name));
        Multiset<String> longNames = HashMultiset.create(Lists.transform(reports, Stored::nameWithSettings));
        Multiset<Mark> marks = EnumMultiset.create(Mark.class);
        reports.forEach(report -> marks.addAll(report.marks));
        try {
            XMLStreamWriter xml = new WstxOutputFactory().createXMLStreamWriter(out, "UTF-8");
            xml.writeStartDocument("UTF-8", "1.0");
            start(xml, "testsuites", "reachline");
            writeCounts(xml, marks);
            for (Stored report : reports) {
                Suite suite = report.suite.get();
                String name = names.count(report.name) > 1 ? report.nameWithSettings() : report.name;
                if (longNames.count(name) > 1) {
                    name += " (job " + report.job + ")";
                }
                write(xml, new Suite(name, suite.seconds(), suite.cases(), suite.output()));
            }
            xml.writeEndElement();
            xml.writeCharacters("\n");
            xml.writeEndDocument();
            xml.close();
        } catch (XMLStreamException e) {
            throw e.getCause() instanceof IOException unwritten
                    ? new UncheckedIOException(unwritten)
                    : new IllegalStateException(e);
        }
    }

    private static Suite withoutVerdict(Result result, String cause, Supplier<Playback> playback) {
        List<Case> cases = new ArrayList<>();
        cases.add(new Case(WHOLE_MODEL, Mark.ERROR, result.status().word() + ": " + cause, cause));
        Multimaps.asMap(Multimaps.index(
                        Findings.counterexamples(result),
                        found -> Objects.requireNonNullElse(found.configuration(), WHOLE_MODEL)))
                .forEach((name, found) ->
                        cases.add(Case.failure(name, Endings.title(found.getFirst()), found, playback)));
        return new Suite(result.model(), 0, cases, List.of());
    }

    private static Case caseOf(RevisionComparison against, Result result, Supplier<Playback> playback) {
        String detail = String.join("\n", AgainstText.details(against)) + "\n\n"
                + tell(AgainstText.newCounterexamples(result), playback);
        Mark mark = switch (against.verdict(result.status())) {
            case NOTHING_NEW -> Mark.PASSED;
            case NEW -> Mark.FAILURE;
            case UNSURE -> Mark.ERROR;
        };
        return new Case(NEW_FINDINGS, mark, AgainstText.verdict(against, result.status()), detail);
    }

    private static Stream<Case> failedCount(Result.Judged result) {
        return result instanceof Result.Decided decided && decided.error() != null
                ? Stream.of(new Case(WHOLE_MODEL, Mark.ERROR, "not counted: " + decided.error(), decided.error()))
                : Stream.empty();
    }

    private static Stream<Case> leftOut(Result.Judged result) {
        return Stream.ofNullable(result.leftOut())
                .map(left -> new Case(
                        "left out",
                        Mark.SKIPPED,
                        "not selected by --only",
                        String.join("\n", Iterables.concat(left.configurations(), left.requirements()))));
    }

    /** A deadlock or an invariant that is undecided has a case of its own, and keeps its configuration from passing. */
    private static Case caseOf(ConfigurationVerdict row, Result.Judged result, Supplier<Playback> playback) {
        List<String> open = result.undecided().stream()
                .filter(one -> one.kind() != null && row.name().equals(one.configuration()))
                .map(Undecided::name)
                .toList();
        String verdict = VerdictText.of(row, List.of(), open, result);
        return row.findings().isEmpty()
                ? new Case(row.name(), row.neverEntered() || !open.isEmpty() ? Mark.SKIPPED : Mark.PASSED, verdict, "")
                : Case.failure(row.name(), verdict, row.findings(), playback);
    }

    private static Case caseOf(
            PropertyResult property, @Nullable RevisionComparison against, Supplier<Playback> playback) {
        List<String> failures = VerdictText.failures(property, against);
        String name = "property " + property.title();
        String measured = Stream.of(
                        Map.entry(
                                "value: ",
                                VerdictText.value(property, time -> ClockUnit.format(time, property.unit()))),
                        Map.entry(
                                "least: ",
                                VerdictText.least(property, time -> ClockUnit.format(time, property.unit()))),
                        Map.entry("decided by: ", Objects.requireNonNullElse(property.provedBy(), "")))
                .filter(line -> !line.getValue().isEmpty())
                .map(line -> line.getKey() + line.getValue())
                .collect(Collectors.joining("\n"));
        if (failures.isEmpty()) {
            return new Case(name, Mark.PASSED, "", measured);
        }
        String paths = tell(
                property.failures()
                        .flatMap(failure -> Stream.ofNullable(failure.counterexample()))
                        .toList(),
                playback);
        return new Case(
                name,
                Mark.FAILURE,
                failures.getFirst(),
                (String.join("\n", failures) + "\n" + measured + "\n\n" + paths).strip(),
                property.failures().map(Finding::of).toList());
    }

    private static Case caseOf(Undecided open) {
        return new Case(
                (open.kind() == null ? "property " : "") + open.asFinding().name(),
                Mark.ERROR,
                open.toString(),
                open.message());
    }

    private static String tell(List<Counterexample> counterexamples, Supplier<Playback> playback) {
        return String.join("\n", CounterexampleText.tell(counterexamples, TOLD_IN_A_CASE, playback))
                .strip();
    }

    private static void write(XMLStreamWriter xml, Suite suite) throws XMLStreamException {
        start(xml, "testsuite", suite.name());
        writeCounts(xml, suite.marks());
        // Jenkins' xUnit schema allows this count on a suite, but not on the root.
        xml.writeAttribute("skipped", Integer.toString(suite.marks().count(Mark.SKIPPED)));
        xml.writeAttribute("time", String.format(Locale.ROOT, "%.3f", suite.seconds()));
        for (Case test : suite.cases()) {
            start(xml, "testcase", test.name());
            xml.writeAttribute("classname", Printable.line(suite.name()));
            if (test.mark() != Mark.PASSED) {
                xml.writeStartElement(test.mark().name().toLowerCase(Locale.ROOT));
                xml.writeAttribute("message", Printable.line(test.message()));
                xml.writeCharacters(Printable.lines(test.detail()));
                xml.writeEndElement();
            } else {
                writeOutput(xml, test.detail().strip());
            }
            xml.writeEndElement();
        }
        writeOutput(xml, String.join("\n", suite.output()));
        xml.writeEndElement();
    }

    private static void writeOutput(XMLStreamWriter xml, String text) throws XMLStreamException {
        if (!text.isEmpty()) {
            xml.writeStartElement("system-out");
            xml.writeCharacters(Printable.lines(text));
            xml.writeEndElement();
        }
    }

    private static void start(XMLStreamWriter xml, String element, String name) throws XMLStreamException {
        xml.writeCharacters("\n");
        xml.writeStartElement(element);
        xml.writeAttribute("name", Printable.line(name));
    }

    private static void writeCounts(XMLStreamWriter xml, Multiset<Mark> marks) throws XMLStreamException {
        xml.writeAttribute("tests", Integer.toString(marks.size()));
        xml.writeAttribute("failures", Integer.toString(marks.count(Mark.FAILURE)));
        xml.writeAttribute("errors", Integer.toString(marks.count(Mark.ERROR)));
    }
}
