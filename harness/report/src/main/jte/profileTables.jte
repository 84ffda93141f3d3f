@import java.util.List
@import java.util.function.Function
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.report.view.Table
@param List<ProfileView> profiles
@param Function<ProfileView, Table> tabulate
@for(ProfileView profile : profiles)
  <div class="profile">
    <h3>${profile.getName()} <small>${Phrases.describeExpectation(profile.getProfile().expectation())}</small></h3>
    @template.table(table = tabulate.apply(profile), stackable = true)
  </div>
@endfor
