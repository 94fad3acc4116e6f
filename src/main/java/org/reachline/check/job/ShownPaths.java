package org.reachline.check.job;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Model;
import org.reachline.model.task.Verdict;

/** Words the failures that one driver shows, for a result that is given without its board. All its traces share one room. Not thread-safe. */
final class ShownPaths {
    private TraceRoom room = new TraceRoom();

    List<Counterexample> of(ModelQuestions questions, Decisions news) {
        Model model = questions.model();
        TraceRoom own = room;
        List<Supplier<Counterexample>> paths = new ArrayList<>();
        news.rulings().forEach((index, ruling) -> {
            Question question = questions.all().get(index);
            if (ruling instanceof Ruling.Failed failure && new QuestionNames(questions).hasCounterexample(question)) {
                Trace trace = Trace.of(failure, model);
                own.ask(trace);
                paths.add(() -> named(questions, question, failure, own.holds(trace) ? trace : null));
            }
        });
        room = own.rest();
        return paths.stream().map(Supplier::get).toList();
    }

    private static Counterexample named(
            ModelQuestions questions, Question question, Ruling.Failed failure, @Nullable Trace trace) {
        Model model = questions.model();
        Finding name = new QuestionNames(questions).of(question);
        Integer end =
                question instanceof Question.Local local ? Integer.valueOf(local.configuration()) : failure.end(model);
        return new Counterexample(
                name.kind(),
                name.kind() == Counterexample.Kind.INVARIANT ? name.rule() : null,
                name.kind() == Counterexample.Kind.PROPERTY ? name.rule() : null,
                question instanceof Question.PropertyHolds ? name.configuration() : null,
                end == null ? null : model.configurations().get(end).name(),
                trace == null ? List.of() : trace.entries(),
                trace == null || failure.loop() == Verdict.Trace.NO_LOOP ? null : failure.loop(),
                trace == null ? TraceRoom.LEFT_OUT : null,
                model.unit());
    }
}
