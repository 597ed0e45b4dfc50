"""The C# package, in a project outside the checkout."""

import shutil

import pytest

from conftest import REPOSITORY, create_virtual_environment, find_package, run_command

# The fixtures remove the checkout's directories from PATH, and .ci/run installs dotnet in one.
DOTNET_PATH = shutil.which("dotnet")
PROJECT = """<Project Sdk="Microsoft.NET.Sdk">
  <PropertyGroup>
    <OutputType>Exe</OutputType>
    <TargetFramework>net10.0</TargetFramework>
    <ImplicitUsings>enable</ImplicitUsings>
    <UseAppHost>false</UseAppHost>
    <NuGetAudit>false</NuGetAudit>
  </PropertyGroup>
  <ItemGroup><PackageReference Include="Wildgate" Version="{version}" /></ItemGroup>
</Project>
"""


@pytest.mark.skipif(not DOTNET_PATH, reason="dotnet is not on PATH")
def test_example_runs_with_the_package_and_the_binary_of_the_wheel(tmp_path, monkeypatch):
    binary = create_virtual_environment(tmp_path / "venv", find_package("*.whl")) / "wildgate"
    monkeypatch.setenv("WILDGATE_BINARY", str(binary))
    monkeypatch.setenv("NUGET_PACKAGES", str(tmp_path / "nuget"))
    monkeypatch.setenv("DOTNET_CLI_TELEMETRY_OPTOUT", "1")
    monkeypatch.setenv("DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE", "1")
    project = tmp_path / "game"
    shutil.copytree(REPOSITORY / "examples/high_card", project, ignore=shutil.ignore_patterns("*.csproj", "*.props"))
    # The package must have the binary's version.
    version = run_command(binary, "--version").split()[1]
    (project / "Game.csproj").write_text(PROJECT.format(version=f"[{version}]"))
    source = find_package("sdk-only/*.nupkg").parent
    run_command(DOTNET_PATH, "build", "--source", source, "--disable-build-servers", "--output", "out", cwd=project)
    assert "2 tests passed" in run_command(DOTNET_PATH, "out/Game.dll", cwd=project)
