package org.lossmeter.report.format;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignRules;

/**
 * A campaign as JUnit XML: a test case for each profile's answer, one for the verdict, and one per
 * planned trial. Loss is a failure and missing evidence is an error; a control's loss passes. An
 * answer passes only if it is yes, fails if a yes is ruled out, and is otherwise skipped.
 */
public final class JUnitReport {
  private enum Status {
    PASSED("system-out", ""),
    SKIPPED("skipped", ""),
    FAILURE("failure", Verdict.LOSS.getLabel()),
    RULED_OUT("failure", Verdict.INCONCLUSIVE.getLabel()),
    ERROR("error", Verdict.INCONCLUSIVE.getLabel());

    final String elementName;

    /** Empty if the element has no such attribute. */
    final String type;

    Status(String elementName, String type) {
      this.elementName = elementName;
      this.type = type;
    }
  }

  private record TestCase(String className, String name, Status status, String message) {}

  private JUnitReport() {}

  public static String format(CampaignResult result) {
    List<TestCase> testCases = new ArrayList<>();
    for (ProfileView view : result.describeProfiles()) {
      view.findAnswer()
          .ifPresent(
              answer ->
                  testCases.add(
                      new TestCase(
                          "answer",
                          view.getName(),
                          toStatus(view.getAssessment()),
                          view.describeAnswer() + " Tested: " + view.describeTested() + ".")));
    }
    StringJoiner conclusion = new StringJoiner(" ").add(result.headline());
    result.findings().forEach(finding -> conclusion.add(finding.message()));
    result.warnings().forEach(conclusion::add);
    testCases.add(
        new TestCase("campaign", "verdict", toStatus(result.verdict()), conclusion.toString()));
    for (TrialSummary trial : result.trials()) {
      testCases.add(
          new TestCase(
              trial.profile() + "." + trial.fault(),
              // Trial IDs repeat across campaigns, and CI tools keep one result per name.
              result.campaigns().size() > 1
                  ? trial.trialId() + " of " + trial.campaignId()
                  : trial.trialId(),
              toStatus(trial, result.verdict()),
              describeAttempts(trial)));
    }
    StringWriter text = new StringWriter();
    try {
      writeSuite(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text), testCases);
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot serialize the JUnit report", e);
    }
    return text + "\n";
  }

  private static void writeSuite(XMLStreamWriter xml, List<TestCase> testCases)
      throws XMLStreamException {
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeCharacters("\n");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", "lossmeter");
    xml.writeAttribute("tests", Integer.toString(testCases.size()));
    xml.writeAttribute("failures", countTestCases(testCases, Status.FAILURE));
    xml.writeAttribute("errors", countTestCases(testCases, Status.ERROR));
    xml.writeAttribute("skipped", countTestCases(testCases, Status.SKIPPED));
    for (TestCase testCase : testCases) {
      xml.writeCharacters("\n  ");
      writeTestCase(xml, testCase);
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
  }

  private static void writeTestCase(XMLStreamWriter xml, TestCase testCase)
      throws XMLStreamException {
    String message = Phrases.replaceUnprintable(testCase.message());
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", Phrases.replaceUnprintable(testCase.className()));
    xml.writeAttribute("name", Phrases.replaceUnprintable(testCase.name()));
    Status status = testCase.status();
    xml.writeStartElement(status.elementName);
    if (!status.type.isEmpty()) {
      xml.writeAttribute("type", status.type);
    }
    if (status != Status.PASSED) {
      xml.writeAttribute("message", message);
    }
    xml.writeCharacters(message);
    xml.writeEndElement();
    xml.writeEndElement();
  }

  private static String countTestCases(List<TestCase> testCases, Status status) {
    return Long.toString(
        testCases.stream()
            .filter(testCase -> testCase.status().elementName.equals(status.elementName))
            .count());
  }

  private static Status toStatus(Verdict verdict) {
    return switch (verdict) {
      case ZERO_LOSS -> Status.PASSED;
      case LOSS -> Status.FAILURE;
      case INCONCLUSIVE, INVALID -> Status.ERROR;
    };
  }

  private static Status toStatus(ProfileAssessment profile) {
    if (profile.answer() == Answer.NOT_YET) {
      return profile.isYesRuledOut() ? Status.RULED_OUT : Status.SKIPPED;
    }
    return profile.answer() == Answer.YES ? Status.PASSED : Status.FAILURE;
  }

  /** An inconclusive trial of an earlier format does not count in a pool that is zero loss. */
  private static Status toStatus(TrialSummary trial, Verdict campaignVerdict) {
    Status status = toStatus(CampaignRules.decideTrialVerdict(trial));
    return status == Status.ERROR && campaignVerdict == Verdict.ZERO_LOSS ? Status.SKIPPED : status;
  }

  private static String describeAttempts(TrialSummary trial) {
    StringJoiner text = new StringJoiner("; ").setEmptyValue("the trial did not run");
    for (AttemptSummary attempt : trial.attempts()) {
      text.add(
          attempt.directory()
              + ": "
              + attempt.formatVerdict()
              + (attempt.lossBounds() == null
                  ? ""
                  : ", " + Phrases.formatBounds(attempt.lossBounds()) + " lost"));
      LossBounds roundLoss = attempt.evidence().roundLoss();
      if (roundLoss != null) {
        text.add("its rounds lost " + Phrases.formatLoss(roundLoss, /* hasUpperBound= */ false));
      }
      Phrases.describeReasons(attempt.reasons(), attempt.reasonDetails()).forEach(text::add);
    }
    return text.toString();
  }
}
