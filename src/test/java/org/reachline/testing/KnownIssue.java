package org.reachline.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts what should happen, and fails because of a known issue. It is reported as skipped while it
 * fails in just that way. Any other failure fails the build, and so does passing.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
    /** Why the product fails the test. */
    String because();

    /**
     * Text that is in the failure's message, where any run of white space counts as one space. No other failure of the
     * test may have it. If the assertion's own message is too common, give it a description with {@code as}, and use that.
     */
    String failsWith();
}
