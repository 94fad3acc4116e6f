package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Compares a model that uses the shorter forms with one that is written out. */
final class Texts {
    private Texts() {}

    static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }

    /** The two may differ in their names, but must declare their places and properties in the same order. */
    static void assertSameMeaning(String text, String writtenOut) {
        assertThat(CanonicalTask.of(Task.of(Models.parse(text))).bytes())
                .isEqualTo(CanonicalTask.of(Task.of(Models.parse(writtenOut))).bytes());
        assertThat(Lists.transform(parse(text).properties(), Property::claim))
                .isEqualTo(Lists.transform(parse(writtenOut).properties(), Property::claim));
    }

    static void assertRefused(String text, String message) {
        assertThatThrownBy(() -> parse(text)).isInstanceOf(ModelException.class).hasMessageContaining(message);
    }
}
