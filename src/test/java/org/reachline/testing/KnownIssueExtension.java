package org.reachline.testing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges the tests that are marked with {@link KnownIssue}. Each case of a parameterized test must show the issue. */
final class KnownIssueExtension implements InvocationInterceptor {
    /** A shorter text would be found in the messages of unrelated failures. */
    private static final int LEAST_LENGTH = 10;

    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
        judge(test, issue.because(), issue.failsWith());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        interceptTestMethod(test, method, context);
    }

    /** Runs a test, and then always throws: to skip it if it failed with this text, and else to fail it. */
    static void judge(Invocation<Void> test, String because, String failsWith) {
        String expected = singleSpaced(failsWith);
        checkArgument(expected.length() >= LEAST_LENGTH, "\"%s\" is too short to tell one failure", failsWith);
        try {
            test.proceed();
        } catch (TestAbortedException unmetAssumption) {
            throw unmetAssumption;
        } catch (Throwable failure) {
            if (singleSpaced(String.valueOf(failure.getMessage())).contains(expected)) {
                throw new TestAbortedException("Known issue: " + because, failure);
            }
            throw new AssertionError(
                    "Its known issue fails with \"" + failsWith + "\", but this is " + failure, failure);
        }
        throw new AssertionError("The test passes. Remove its mark, and the known issue from the docs: " + because);
    }

    private static String singleSpaced(String text) {
        return CharMatcher.whitespace().trimAndCollapseFrom(text, ' ');
    }
}
