package org.reachline.check.comparison;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.model.Property;

/** A fact about a model's behaviour that makes a property easier to meet, although its text asks as much as ever. */
interface Easing {
    /**
     * Asks whether the fact is true of one property. It equals only itself, since a property is slow to compare.
     */
    final class Question {
        final Property property;

        /** Tells several such facts about one property apart. */
        final String detail;

        Question(Property property, String detail) {
            this.property = property;
            this.detail = detail;
        }
    }

    /** Returns the details that are worth asking about a property that holds in the revision, given its counterparts in the old model. */
    Stream<String> details(Property property, List<Property> counterparts);

    /** Answers questions about the properties of either model, each of which has a verdict. */
    CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions);

    /** Says that the fact is new. */
    String statement(Question question);
}
