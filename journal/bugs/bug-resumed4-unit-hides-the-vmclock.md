# Resumed4: The systemd unit hid the hypervisor's sign of a resume

2027-01-09. Fixed. Found by an independent tester, a model, by reading the unit.

**Cause.** `PrivateDevices=yes` gives a service a `/dev` without `vmclock0`, so a resume that only that device shows went unseen.

**Fix.** The unit closes all devices with `DevicePolicy`, and allows reading that one. The runbook has the udev rule for a system on which only root may.

**Cost.** The service can list the names in `/dev`.

**Test.** `TestTheUnitLetsAMemberReadTheHypervisorsClock` checks the settings. They have not been run on a machine that has the device.
